# Acceptances were signed at nobody's expense

Found by a model that reviewed the project's records.

## How it showed

Every batch that a peer sends is answered with a signature, and all of those were made in the next tick. No missed deadline was seen: in one run on real processes, such a flood cost its victim 6 s of processor time and the round 0.02 s.

## Cause

The inbox shares the protocol's thread by what each sender's inputs take, and a tick is charged to nobody. A tiny batch is cheap to read, so a liar could fit thousands in one turn, and the round's next step waited for their signatures.

## Fix

A batch that needs no probe is answered while it is handled. The tick signs only for batches that wait for probes, of which each origin has a limited number.

## Test

`a_flood_of_batches_that_need_no_probe_leaves_nothing_for_the_tick_to_sign`.

## Cost

Two copies of a batch that arrive in one turn now get two answers.
