# A forgotten upload is posted again

The probe after 24 documents [could at first be put off for ever](renewals-were-never-probed-again.md).

## The problem

A receipt has four honest holders. If one goes back to a snapshot of its whole disk, it makes a quorum with two liars and the three that never saw the upload. [No rule gets the upload into that document](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why). But three holders are left, and release 0.4 let them give it up. A running agent uploads again, so this lost what `--once`, `--leave` and `--retire` had been promised.

Reading every place that drops a stamped certificate gave these:

| Place | In release 0.4 | Now |
|---|---|---|
| It expires after 12 documents, while its holders are cut off or their votes are left out | Lost | Posted again |
| It expires after 12 periods, so one document after an outage is enough | Lost | Posted again |
| It expires after two hand-overs, or a rival chain's revocation voids it | Lost | Posted again by the same path. Only reasoned |
| A final document lists it, and the snapshot lets a rival undo that | Lost | Posted again |
| It leaves the reserve after 168 documents | Lost | It stays while it is owed |
| A later upload that lasts as long replaces it | Right | That one is owed in its place |
| After a voiding, no known committee has accepted it | Forgotten | The same, since nothing proves it |
| A catch-up hands on only living certificates | | The same. If all three remaining holders also lose their disks or seats before they can post, it is lost |

## Options

All but the last two were only reasoned.

- **Post the descriptor as a relay would.** This was the plan, and it can't work. A certificate lacks the relay's signature, a date is good for 2 hours, and a relay that has left answers no probe.
- **Let certificates live longer.** That needs a merge version, only moves the limit, and past 16 documents revives dropped relays.
- **Renew on the word of three holders.** It needs all three to be up and upgraded. A lone holder could never get rid of an upload, since silent liars keep it from hearing seven denials. And a liar can feed a peer that catches up a certificate made of expired keys, whose word would then be the third.
- **Send the certificate again.** Any member may send `Hold`, so release 0.4 takes it. Every honest peer then names the upload, and no choice of six votes lacks it. It works only for six periods. It was built, as the first step.
- **Renew on the old certificate,** if three of its keys still count. It was built, as the second step. It goes through admission and pays again. Keys last a year by default.

What is owed is worked out from the holdings, the reserve and the newest document. So there is no queue to store, and no refusal can drop anything from one. [Admission](../design/the-rules-of-revisions-and-late-uploads.md#late-uploads) has the rules.

## Not reviving what was dropped

A holder that was away for 25 documents can't tell an upload that was never listed from one that was listed, left and was dropped. Three may be away with no other fault at all, and a liar can replay any certificate. So those who saw the drop must refuse.

The first idea was to note each entry that one document has and the next lacks. But a document that is passed over looks the same, and a false note loses the very upload that is at stake. An authority now notes an entry in its last idle document, before it votes on that. This needs only one document, so a restart repeats it, and every drop has four honest notes behind it. One that may have lost its notes refuses too.

The first build never called the code that takes notes. `three_that_were_away_for_all_of_an_entrys_life_do_not_revive_it` and two older tests of void certificates all saw the relay come back. Four older tests found a second fault: the reserve posted a revision that a later one, not yet due, had replaced.

Reading the code again found a third. A full annex forgets retirements, which then looked owed, and each that was posted again would have pushed out another. `a_retirement_that_a_full_annex_may_have_forgotten_is_posted_only_if_its_key_was_listed` failed before that was mended.

## Cost

While uploads are listed on time there is no further message. Each dropped entry costs one small record. The reserve's certificates now stay in memory, since any of them may turn out to be owed. That is about 1 kB for each batch and 200 bytes for each relay that has uploaded within 168 documents, by their sizes and not by measurement.

A liar gains one thing. It can have an upload listed long after the relay signed it, if it kept the certificate to itself and nothing has replaced it. The budget is paid twice, and after 24 documents a new entry must answer a probe.

## What remains

A renewal needs six authorities of this release. For a key that isn't listed, all six must also have had their notes since before the certificate expired. So a new relay's upload that expires while four still run release 0.4 is never renewed. Farewells of listed relays and retirements are.

## Tests

`reposts.rs` has nine authorities and two-faced liars, and `renewals.rs` each rule on both sides of its limit. The limits of 100,000 notes and 32 MiB have no test.
`a_whole_disk_restore_of_the_same_period_beside_two_liars_breaks_no_receipt` still expects its failure, and now stands only for the lateness.

With posting switched off, 12 of the first 20 tests fail. The others check what peers accept, or that nothing is posted.

The simulator's script `snapshot-while-its-fellow-stampers-are-away` demands the listing within two periods of a holder's return, and catches the mutant `no-renewal`.

`forgotten_receipts.py` has nine real processes, of which three go back to snapshots in place of one and two liars. The holders are down for 14 documents.

| Programs | New relay, farewell and retirement, three documents after the holders return |
|---|---|
| Release 0.4 | None is listed |
| This release, with two authorities of 0.4 | All are listed |

On fresh seeds the simulator found no failure in 240 runs of 3,288 periods, nor in 12 searches of 1,532 scripts. Neither draws snapshots, so they show only that nothing else broke. They and the real processes ran before the change below.

## Posting from the second miss

Holders first posted after the first document that lacked an upload. The long script `piled-stamps`, in which liars keep one vote out, then passed its limit of 18.0 MB of certificates.

| Holders post | Certificates sent between rounds |
|---|---|
| Never | 16.98 MB |
| From the first miss | 18.37 MB |
| From the second | 16.93 MB |

A vote that is left out once needs no help, so they now wait for the second. That only puts the traffic off: with a fourth round the script reads 20.46 MB, and four rounds without posting weren't measured. The likely cause is that posted uploads get listed, which frees the liars' shares for new ones. The excess matches 270 kB a period for each of five peers.
