# Lowering the cap on weights freed relays from their range's share

Found by a model that tested relays' uploads on real processes.

## How it showed

All nine lowered `max_unmeasured_weight` to 5,000. Twelve relays kept 10,000, and one /16 took half of all weight.

## Cause

Any listed weight above the present cap was taken for a scanner's.

## Fix

A vote says whether its weight is measured, in two bits that release 0.3 ignores, and the annex records the majority's word. An authority's own history would have been lost with its disk. It takes [merge version 4](merge-version-4.md).

## Test

`a_lower_cap_cuts_a_relays_own_word_and_spares_what_scanners_gave`. The cost is nine bytes of the annex's text for each measured relay, and none in the document.
