# Reboots just before the cut lost the period

Found by a model that reviewed the project's records, and by one that tested the whole cluster under load.

## How it showed

Four authorities rebooted in turn in the four seconds before a cut. All nine were connected for the whole round, and it got no document. With two silent liars and one down, one reboot was enough.

## Cause

A round opened when five peers' clocks were within a skew of the cut. So an authority without its journal had to sit out any round whose cut came within two skews of its start.

## Fix

A round now opens when five peers are within a grace of the cut, and the same proof gives a margin of a skew and a grace: 2.5 s in place of 4 s, and 12 s in place of 20 s at hourly periods. The model has both terms, and fails without either.

## Test

`four_reboots_in_turn_before_the_cut_cost_no_period` and `one_reboot_among_the_last_six_costs_no_period`. The tests of the two limits were moved to the new limits.

## Cost

An authority whose clock is fast votes up to a skew less a grace later. Six votes exist no sooner than the sixth clock reaches the cut, as before.

## What can't be fixed while a whole disk may come back old

A reboot inside the margin or in the round still costs that authority the round. If it is one of the last six, the period is lost, as `a_reboot_at_the_cut_among_the_last_six_costs_no_period` shows.

Any disk may come back old and unnoticed, key folder included, so a rebooted authority X can't know from its own state whether it has committed. Take two runs, with honest A, B, C, D, E and F beside X, and liars L and M.

1. X, A, B, C and the liars decide a document. X reboots on a whole disk from before the round. A, B and C are then cut off, and the liars tell D, E, F and X that nothing has happened.
2. Nobody lies, A, B and C are down from the start, and X reboots before it has said anything.

X sees the same in both. In the second run six honest authorities are connected, so promise 2 has X take part. In the first that decides a second document. So one promise must give way, and it is time.
The same holds for a start less than a skew before the cut, since the clocks of A, B and C may be that far ahead.

Letting X in once six peers say that they haven't voted was considered. Those peers may have forgotten too, and it needs a seventh authority.

## An attempt to refute it

A model that tested the fixes to keys and rounds on real processes did not refute the proof, but found what it rests on. A whole disk, key folder included, must come back old unnoticed.
If the key folder is never put back, its marker tells the two runs apart. So letting X in is not impossible outright. Its real cost is safety against the restore of a whole disk, which the project chooses to keep.
