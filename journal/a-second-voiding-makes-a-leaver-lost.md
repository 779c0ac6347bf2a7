# After a second voiding a leaver no longer counts its newcomer

Found by a model that tested the fixes to undone hand-overs.

## How it showed

Operators voided a hand-over while the clocks were still wrong, and then had to void again. With three others down nothing was published, though the leaver and its newcomer were up.

## Cause

The leaver had made up for its newcomer in a round that the second voiding covers. Its record doesn't say that it had lacked only that newcomer's stamps, so it takes itself for wholly lost.

## Fix

Open, and not yet attempted. The plan is to store that with the round in which it recovered.

## Test

`a_void_newcomer_is_its_leavers_sixth_after_a_second_voiding` is expected to fail, and has a control.
