# `follow` stopped when nobody read what it printed

Found by the model that made the earlier fixes of `--out`, from reading the code.

## How it showed

With a full pipe as its standard output and error, it stopped keeping `--out` current.

## Cause

It printed and logged on its only thread.

## Fix

In `follow`, each stream is written by a thread of its own from a queue of 1,024 lines.

## Test

`follow_goes_on_and_can_be_stopped_when_nobody_reads_what_it_prints`.

## Cost

Two threads. Lines beyond the queue are dropped without notice, and an exit waits up to a second for a reader.
