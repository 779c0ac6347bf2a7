# A liar can have an upload listed late

It was a known cost of [late uploads](../design/the-rules-of-revisions-and-late-uploads.md#late-uploads), and is now [a limit](../../docs/proven-limits.md#an-upload-without-a-receipt).

**How it shows.** A lying origin gathers six acceptances, asks for no stamps, and refuses the agent. Much later it asks for a renewal, and the upload is listed. A higher revision bars that, unless it is a retirement.

**Cause.** The last holder of an acknowledged upload sends the same request, to peers that know just as little.

| Option | Verdict |
|---|---|
| Renew no certificate that is over 24 lists old | Built. The liar was refused, and 7 of the other 129 tests that were run on renewals and kept uploads failed, among them `an_order_back_from_version_7_loses_no_late_upload_and_revives_no_entry`. It was taken out |
| Ask for the receipt | Only the origin sees the stamps, so a lying one could give the agent a receipt and withhold it from the holders. Reasoned only |
| Ask for three holders | One surviving holder would no longer be enough. Reasoned only |
| Refuse once seven say that they never stamped it | Two liars, three that weren't asked and two on snapshots say so of an acknowledged upload. Reasoned only |

**Why no rule can have both.** In one history the asker is a liar, and no honest authority stamped the upload. In the other it is the last of four honest stampers, and was away. The other three went back to snapshots, and two liars deny their stamps. Every other honest authority has the same disk and gets the same messages in both. Refusing loses an acknowledged upload in the second. Renewing lists, in the first, what the relay's operator did sign and send. So the data wins.

**Test.** `a_liar_can_not_have_a_retirement_renewed_that_nobody_has_stamped` is expected to fail.
