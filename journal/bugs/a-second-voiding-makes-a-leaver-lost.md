# After a second voiding a leaver no longer counts its newcomer

Found by a model that tested the fixes to undone hand-overs.

## How it showed

Operators voided a hand-over while the clocks were still wrong, and then had to void again. With three others down nothing was published, though the leaver and its newcomer were up.

## Cause

The leaver had made up for its newcomer in a round that the second voiding covers. Its record doesn't say that it had lacked only that newcomer's stamps, so it takes itself for wholly lost.

## Fix

The record keeps the round in which it made up for its newcomer apart from the round in which it made up for a loss. If only the first is voided, it falls behind again, and keeps its own stamps.

The first plan was one more flag beside the one round. But the later recovery overwrites that round, so a voiding that also reached back to a lost disk would have gone unseen.

## Test

`a_void_newcomer_is_its_leavers_sixth_after_a_second_voiding`. `a_leaver_whose_recovery_from_a_lost_disk_is_voided_later_needs_six_members` guards against the first plan.
