# A loss was dated in the future

Suspected by a model that tested the fix for [a lying origin](a-lying-origin-gathered-stamps-across-a-loss.md), and then played in virtual time.

## How it showed

An authority whose clock was 100 periods ahead answered a lost peer. Long after its clock was right, it still held its stamps back, so its receipts needed stampers that reach each other.

## Cause

It stores the round of the last loss by its own clock, and never lowered that.

## Fix

A loss that is dated after the open round is brought back to the later of its own time and the median of its peers'. Its own clock alone won't do, since one that is behind would end the holding back too soon.

## Test

`a_loss_that_was_dated_by_a_clock_far_ahead_holds_stamps_back_no_longer_than_another`.

## Cost

None.
