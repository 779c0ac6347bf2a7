# Late uploads outlive upgrades and lost disks

## The problem

An upload that a document [forgot](a-forgotten-upload-is-posted-again.md) was still given up in three ways. All had been [found by reading](renewals-were-never-probed-again.md), and each was now reproduced.

| The certificate expires, and then | Cause | Test in `reposts.rs` | `forgotten_receipts.py`, on nine processes |
|---|---|---|---|
| Four authorities upgrade from release 0.4 | They have no notes of dropped entries, so they refuse the renewal | `an_upload_that_expired_under_release_0_4_is_listed_after_the_upgrade` | `--upgrade`: the new relay was lost, and is now listed |
| Four lose their disks | The same | `an_upload_that_expired_before_four_others_lost_their_disks_is_listed` | `--wipe`: the same |
| The three holders lose their disks in turn | A catch-up handed on only living certificates | `holders_that_lose_their_disks_in_turn_before_they_can_post_get_it_back` | Not played |

The third was the worst, since it also lost retirements.

## The notes

| Option | Verdict |
|---|---|
| Take peers' notes in the catch-up | A liar's false note would lose the upload, and an honest peer that was away has none. It also needs a new message. Only reasoned |
| Read the archive at the start | A lost disk has no archive then, and 168 documents would delay each upgrade. Only reasoned |
| Ask the driver for one earlier document at a time, by their parents | Chosen |

A note follows from one signed document, and the archive fills its own gaps from other servers. So nobody's word is needed. The walk stops at a missing document, asks again with each ping, and pauses during a round.
Its place is the record of since when the notes are whole, so a restart goes on from there, and nothing new is stored.

## The holders

| Option | Verdict |
|---|---|
| Whoever is asked to renew keeps the old certificate | Three disks can go between two posts, which are an hour apart. Only reasoned |
| A new message for expired certificates | It proved needless |
| Name what is owed in the answer to a catch-up | Chosen |

An authority that catches up already took an expired certificate, since a liar could name one, and moved it to its reserve at the next document. So only the answering side changed, and liars gain nothing.
The answer names just what the holder would post, so a descriptor that it knows to be replaced or dropped is never handed on. What is owed is now also worked out at the end of a catch-up, or a second loss in the same period would find nothing.

## Nothing is revived

`nor_do_they_once_all_the_others_have_upgraded_or_lost_their_disks` has all six witnesses of a drop lose their notes, and take the stale certificate from the three that were away.

| Switched off | Tests that fail, of the four |
|---|---|
| Reading back | All. In the last, the holders never stop asking |
| Handing on | The third |
| Taking notes of what is read back | The last |

## What remains

[The limits](../design/proofs-of-the-limits.md#a-late-upload-that-is-given-up) have it. All of that is reasoned.
