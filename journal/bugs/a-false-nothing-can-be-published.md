# "Nothing can be published" was false

Found by a model that tested the health pages in a browser.

## How it showed

Three authorities came back and a fourth stopped. The next list was on time, with eight signatures.

## Cause

An authority that missed the last round counted as failing until the next.

## Fix

One whose link was down in or after that round, and is up again, counts as back. If the quorum depends on those, the headline says so, as a warning. They are not counted as spare, since one that is back may still be catching up, and the advice on reboots rests on that count.

## Test

`authorities_that_are_back_are_not_said_to_be_failing` in `crates/authority/src/monitoring/tests/present.rs`.
