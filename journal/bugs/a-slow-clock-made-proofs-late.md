# A relay's slow clock made every key proof late

A model that tested the unchanged programs as real processes found it.

## How it showed

With a clock half a period slow, each proof came about 3.5 s into a period of 20 s.

## Cause

The agent corrected only a fast clock, so it fetched each list late.

## Fix

It follows servers that say that its clock is slow. Their word isn't signed, so it takes the agent no further than the end of its newest list's period.

## Tests

`a_slow_clock_is_corrected_but_never_past_the_newest_list`.
