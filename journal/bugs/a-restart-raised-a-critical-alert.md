# A plain restart raised a critical alert

Found by a model that tested the health pages in a browser.

## How it showed

Until the next round the page said that the period was overdue and the clock unchecked. After a restart within a round it called steps late that had been on time.

## Cause

A document from the disk wasn't recorded as published. A reason for waiting outlived its round. Messages that were repeated after the restart were timed as if new.

## Fix

The start records its round, with the document if the disk has it. In that round nobody is called late. A passing reason for waiting ends with the round's document.

## Test

`a_restart_after_the_round_raises_no_alert` and `a_restart_within_the_round_makes_no_step_late` in `crates/authority/src/monitoring/tests/present.rs`.
