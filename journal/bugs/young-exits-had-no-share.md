# With no old exit, one address took 80% of the exits' weight

Found by a model that tested relays' uploads on real processes.

## How it showed

Sixteen young exits on one address kept weight 20 each, as did four in other ranges.

## Cause

The young entries' limit had no floor, so each pass shrank the total, until the position counted as empty and every limit was lifted.

## Fix

Where only young entries fill a position, a range may have what the median range's ask for. Elsewhere there is no such floor, since the only young range would set its own.

## Test

`where_all_exits_are_young_a_crowded_range_gets_no_more_than_the_others`.
