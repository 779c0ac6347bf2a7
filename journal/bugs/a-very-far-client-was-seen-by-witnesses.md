# A client over 3.6 s away was seen by witnesses

Found by a model that reviewed the project's records.

## How it showed

Nothing failed, and a client with a round trip of 3.7 s asked a fallback.

## Cause

Four silent guards were taken for dead after 3.6 s. An earlier entry held that any such wait is too short for some path. But no server is waited for beyond 10 s, so a path that is longer than that brings nothing from anyone.

## Fix

While no fault has been seen, and the path is unmeasured or longer than the client's patience allows for, no witness is asked until the first guard has been given up.

## Test

`no_path_that_can_bring_an_answer_is_so_long_that_a_witness_sees_the_client`. In `whatever_all_listed_caches_do_an_honest_fallback_is_reached_within_seconds` the limit for silent guards went from 7 s to 12.33 s. The other ten cases keep theirs.

## Cost

A client whose four guards are all silent asks a witness after 10.3 s. In a simulation of `third-fails` with a fifth of its clients and uplinks, the warm p99 was 2.1 s and the longest wait 12.3 s, where release 0.3 had 1.8 s and 4.2 s. `default`, shrunk alike, had 0.50 s in both.

## What is left

In the last seconds before the top a client still asks everyone once two guards are late, since missing the top would put it on another list than the rest. A long delta that comes very slowly can't be told from guards that trickle it.
