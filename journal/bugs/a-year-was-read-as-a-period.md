# A withdrawal with `--from 2035` started the hand-over

Found by a model that tested the operator's tools by the manual.

## How it showed

The manual withdraws a hand-over with a start that is years away. A bare year was read as a period that had passed, and three documents later the seat was gone.

## Cause

`--from` takes a number or a date.

## Fix

A number from this year to a century ahead is refused as ambiguous, if that period has passed or the draft replaces another. A first draft for a coming period may still use it, so that scripts which count periods go on working.

## Test

The test of a newcomer at an old URL in `commands/handover.rs` has the case.
