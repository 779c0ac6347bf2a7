# A void vote that only the journal held barred every true round

Found by a model that tested the fixes to voiding on real processes.

## How it showed

An authority voted in a future period, lost its data folder, and kept its journal. After the voiding it still said that the period "was used ahead of time", and never voted.

## Cause

A start counts the journal's last vote as entered. The rule that forgets void rounds didn't look at that vote.

## Fix

It does now. That costs nothing more than any other forgetting of void rounds.

## Test

`a_void_vote_that_only_the_journal_holds_bars_no_true_round`.
