# `status` called authorities well whose clocks were wrong together

A model that tested the operator's tools left this as a lead, and another showed it.

## How it showed

With all nine 20 hours behind, `status` said that nothing needed attention, though every client refuses such lists.

## Cause

Each authority compares its clock only with its peers, and the command went by their time.

## Fix

It compares the median of their clocks with its own, allowing for the time that each answer took. It warns from a sixth of a period on, since a list that they call on time is then late for clients. The skew of 10 s would be too strict for a machine that is no authority. Two liars cannot move the median out of the honest range if five answer.

## Test

`authorities_whose_clocks_are_wrong_together_are_not_called_well`.
