# A pledge that had lost a byte stopped the start

Found by a model that tested the operator's procedures on real processes, and by one that tested the core.

## How it showed

One of its two copies was whole, and the authority exited all the same.

## Cause

The file was split at half of its present length.

## Fix

It is also split wherever a copy's first line begins.

## Test

`a_pledge_is_mended_whatever_is_cut_from_one_copy_or_added`.
