# A true hand-over passed for undone, and stopped publication

Two models that tested [the fix for a void newcomer's stamp](a-void-newcomers-stamp-is-lost.md) found it on real processes. That fix had caused it.

## How it showed

Three authorities were down, and true documents had named a hand-over finally. Before its first round, operators voided a period far ahead, or only upgraded from 0.3 with an old void entry. Nothing was published until one of the three returned.
The same happened after a hand-over that really was void, though leaver and newcomer were both up.

## Cause

The leaver counted as lost, like one with an empty disk. So it needed a sixth peer, and its newcomer could no longer count it. Neither asked the other, though between them they had all that their seat had stamped.

## Fix

A leaver or newcomer that lacks only the other's stamps is *behind*. It counts as lost to all others, but keeps its number, and its answers say that it has its own stamps. Each of the two then counts the other as its sixth.

That is safe because six members of each committee that may have stamped are then heard, or are the asker itself. Only three are left, and a receipt has four honest stampers. It needs three things:

- Nobody else may have had the seat.
- Both have their own stamps. One that has lost a folder has not.
- The other's host hasn't been replaced. So authorities keep a void newcomer's number, and tell it to its leaver.

## What I decided against

The testers' first thought, and mine, was that a hand-over which true documents name finally is not undone. But its newcomer can still have stamped on wrong clocks. The leaver would then be a false sixth for a member that has lost its disk, or could vote in a last round of the old committee.

## What remains

With three others down, the leaver of a really void hand-over still waits in two cases. Both have a test that is expected to fail.

- Its newcomer is down too. [No rule can help](a-void-newcomers-stamp-is-lost.md#why-six-connected-authorities-cant-always-publish).
- Its newcomer never took the seat. That looks like one that stamped and then lost both folders. Peers would know the second one's number, but release 0.3 has no numbers, and one is forgotten when its key is revoked or expires. With the check switched off, two liars broke a receipt in `it_is_not_if_either_has_lost_a_folder`.
  Peers also keep each member's first number, which outlasts its key. But one that loses its disk never learns another's again, and none shows it to a leaver. Handing those on might end the wait, and hasn't been built.

## Cost

An answer to a catch-up has one more byte, and to a leaver one more number.

## Tests

In `voided_uploads/leavers.rs`: `a_true_handover_goes_ahead_after_a_voiding_while_three_are_down`, `a_void_newcomer_is_its_leavers_sixth_and_gives_it_its_stamps`, and the two that follow it.
