# A first measurement near a relay's own figure was never voted

Found by a model that tested relays' uploads on real processes.

## How it showed

Relays that were listed at 5,000 on their own word kept that, though all nine measured 4,100.

## Cause

With no memory of a relay, an authority assumed that the listed weight had taken its measurement in.

## Fix

It votes quietly only on a weight that the annex [marks as measured](a-lower-cap-freed-relays-from-their-share.md).

## Test

`a_first_measurement_is_voted_though_it_is_near_the_relays_own_figure`.
