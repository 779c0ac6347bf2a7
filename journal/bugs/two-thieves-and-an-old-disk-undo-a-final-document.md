# Two thieves and an old disk undo a final document

Found by the search over many periods, with seed 5071014, which a model ran before release 0.4. It is fixed in 0.5, and was not played on real processes.

## How it showed

Three authorities were cut off, and two others revoked their keys. Four documents later, thieves used both keys from off the path, beside two liars, and a sixth authority went back to its disk from before the revocations.
The thieves, the liars and the three then signed a document that passes over a final one.

## Cause

An authority commits only once five peers have answered its pings with no newer document. Thieves off the path can't answer, so each of the three had four such peers: the other two, and the liars.
The authority with the old disk was the fifth. It knew from its key folder that it was lost, and didn't vote. But it answered pings with its old document, and it had been one of the final document's honest holders.

## Options

| Option | Outcome |
|---|---|
| A field `is_lost` in the answer | It cured the test and the seed in a trial. Release 0.4 can't read the changed message, and a new host doesn't know that it is lost until it meets a document |
| No answer until ready | Reasoned only. After nine reboots each needs five clocks to get ready, so none would |
| Another kind of answer until ready | Chosen. Its clock and its document are used, and it is no evidence that nothing is newer |

A peer that gets ready answers the last ping again. Otherwise a commit could wait a second for the next ping.

Answers to pings also back a lapsed document. I first meant to count only ready peers there too. But after a long outage all may have to take that document before any can catch up. So there a peer counts unless it is lost.

[What release 0.4 is told](../design/negotiating-peer-messages.md) and [the other messages](only-a-ready-authority-speaks.md) have their own entries.

## What is left

- An authority of 0.4 that is lost still answers as if it weren't, and no peer can tell.
- One whose whole disk goes back, and whose five peers saw none of its later votes, gets ready. It is then a third faulty seat.

## Test

`two_thieves_beside_an_old_disk_undo_no_final_document` was marked as failing, and now passes. These fail without the fix: `until_it_is_ready_it_answers_a_ping_with_what_it_has_kept`,
`a_peer_that_is_not_ready_is_not_one_of_the_five_that_a_commit_needs` and `a_lost_peer_is_not_one_of_three_that_have_nothing_newer`.

Seed 5071014 now passes, and so do the 80 new seeds from 5093400.
