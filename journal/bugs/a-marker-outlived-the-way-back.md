# The manual's way back to 0.2 left a marker behind

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fixes to copied folders on real processes.

## How it showed

Operators went back to 0.2 by the manual, and copied their backups over the folders. At the next upgrade, with one authority down, no list came until it was back.

## Cause

The copy left this release's `marker` in the key folder. It was written beside other data, so every authority counted as lost.

## Fix

The manual now says to remove both folders first, which is the tester's control. The rule stays, since the same files are what a restore leaves.

## Test

None in the project, since only the manual changed. The tester's script failed three times of three, and its control passed.
