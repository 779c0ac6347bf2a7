# `--leave`, run twice in a period, was refused from then on

A model that tested the fixes to uploads and the merge on real processes found it.

## How it showed

A stopped relay left, with a receipt. A second run in that period failed with "did not answer a probe", and so did later ones, though the list showed it as leaving.

## Cause

The second run signed its revision with a new date, met a conflict, and went one higher, which needs a probe. The folder noted that revision, and later runs stayed above it.

## Fix

A farewell that isn't listed yet is repeated with its date, for as long as authorities take that date. One that is listed is repeated whatever was sent since:
a revision that a liar kept would need a probe too. The folder's highest revision never falls.

Repeating the date [gave a wrong answer](a-second-leave-was-ignored.md), and was undone. A second run now [needs no probe](leaving-after-a-failed-return.md).

## Test

`the_highest_revision_that_was_sent_never_falls` and
`a_revision_that_was_sent_in_vain_is_passed_only_until_the_relay_is_listed_as_leaving`.
