# The founding window opened again

Found by a model that tested relays' uploads on real processes.

## How it showed

When the only founder was dropped, eight relays of age 8 got full weight and `Guard`.

## Cause

The founding's height was guessed from the oldest relay that was still listed.

## Fix

The document records it, in `founding-height`. It takes [merge version 4](merge-version-4.md). A network that moves up records what the guess then gives.

## Test

`the_founding_begins_with_the_first_relay_and_is_over_though_all_founders_leave`.
