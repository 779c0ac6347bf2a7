# The test of the upgrade from 0.1 failed now and then

Found by the model that ran CI.

## How it showed

Two of nine authorities, or all, had no opinion on `Stable` in the first new document. The test took that for a lost history of uptime.

## Cause

The histories were whole. Release 0.1 had first reached that relay a period or two late, and an authority abstains on a run that is longer than it has watched. My first guesses were a starved machine, and then a vote that came before the first probe.

## Fix

The test now asks all nine authorities for how many periods they have known a relay, which must be more than the new release has run. CI keeps these networks' folders in memory: with seven at once on one disk, all stalled for the same four seconds, and three tests failed.

## Test

`test_nothing_is_lost_from_the_first_release`.
