# A liar can have an upload listed late

It was a known cost of [late uploads](../design/the-rules-of-revisions-and-late-uploads.md#late-uploads), and is now fixed for a listed key's retirement. The rest is [a limit](../../docs/proven-limits.md#an-upload-without-a-receipt).

**How it shows.** A lying origin gathers six acceptances, asks for no stamps, and refuses the agent. Much later it asks for a renewal, and the upload is listed. A higher revision bars that, unless it is a retirement.

**Cause.** The last holder of an acknowledged upload sends the same request, to peers that know just as little.

| Option | Verdict |
|---|---|
| Renew no certificate that is over 24 lists old | Built. The liar was refused, and 7 of the other 129 tests that were run on renewals and kept uploads failed, among them `an_order_back_from_version_7_loses_no_late_upload_and_revives_no_entry`. It was taken out |
| Ask for the receipt | Only the origin sees the stamps, so a lying one could give the agent a receipt and withhold it from the holders. Reasoned only |
| Ask for three holders | One surviving holder would no longer be enough. Reasoned only |
| Refuse once seven say that they never stamped it | Two liars, three that weren't asked and two on snapshots say so of an acknowledged upload. Reasoned only |

**Why no rule can have both.** In one history the asker is a liar, and no honest authority stamped the upload. In the other it is the last of four honest stampers, and was away. The other three went back to snapshots, and two liars deny their stamps. Every other honest authority has the same disk and gets the same messages in both. Refusing loses an acknowledged upload in the second. Renewing lists, in the first, what the relay's operator did sign and send. So the data wins.

The seven tests do show a need. Each has an upload with a receipt, whose holders can post it only after its certificate has expired. An outage has no bound, so no age limit suits them all.

**The wrong guess** was that the cure must be a refusal. The harm is the delay, since the operator did ask for the upload. Four honest authorities hold whatever has a certificate, so they can end the delay.

| Option | Verdict |
|---|---|
| Those that accepted any upload post it themselves | A liar could have each upload of its quota posted sevenfold, and those that split a budget for ever. A later command bars them anyway. Reasoned only |
| The same for every retirement | A liar's throwaway keys would use up each honest origin's 24 retirements of unlisted keys. Reasoned only |
| The same, with no end | A retirement that reached only a minority would take effect when a partition ended, days later and with no liar. Reasoned only |
| **The same for a listed key's retirement, until five minutes after its date has run out** | Chosen |

**Fix.** An authority that has accepted such a retirement and sees no stamp within 20 s posts it, from that key's reserve. A liar could gather the acceptances just as the date runs out, so for five minutes more the date is excused once three origins have offered it. No message is new.

The first build also posted, after a restart, retirements that it had recovered as late uploads. Two tests of those noticed, and they are left to the reposter.

**Cost.** A `--retire` that fails for want of a quorum now takes effect if one returns within two hours.

**What is left.** The liar still succeeds if the key isn't listed, or if the four reach no quorum for those two hours, or for the five minutes if it has waited. Authorities of release 0.6 finish nothing.

**Tests.** Those of `kept_retirements.rs`. `a_liar_can_not_have_a_retirement_renewed_that_nobody_has_stamped` is expected to fail.
