# The annex never came on a slow link

Found by a model that reviewed the client.

## How it showed

At 100 kbit/s every server was given up, though the list had come.

## Cause

A whole reply had 20 s.

## Fix

Only silence ends a request. A limit on silence alone would let a liar trickle for ten minutes, so the next server is asked beside a silent one after 2 s, and beside any after 30 s and at each doubling of that.

## Test

`a_link_that_carries_the_list_carries_its_annex`, `a_silent_or_trickling_guard_holds_the_annex_up_only_briefly`.

## Cost

An annex that takes over 30 s shows the client to a second guard.
