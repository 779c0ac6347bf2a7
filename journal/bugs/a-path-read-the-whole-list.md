# A path read the whole list

## The problem

Timing [key proofs](../design/key-proofs.md) showed that three of them take 9 µs, and choosing their path 14 ms at 50,000 relays. Each path listed every middle and every exit that fitted, and summed their weights.

## The options

| Option | A path at 8,000; 50,000 relays | Memory for a list of 50,000 |
|---|---|---|
| List all that fit | 1.6; 14.0 ms | None that lasts |
| A running sum for each entry | Not built | 800 kB, where a map client's target is 10 MiB |
| **A running sum for each 32 entries** | 12; 16 µs, with p99s of 28 and 75 | 25 kB |

These are medians of 1,000 paths from `time_proofs`, one run each on a busy machine. The sums are made for the first path from a list.

A relay is drawn from all `Fast` ones, and kept if it fits. After 512 misses the client lists those that fit, as before. Either way each has the same chance, so rare ports and slow relays need no rule of their own.
A path to a port that almost no exit allows still takes milliseconds. The test compares the chances where no draw, a third of them and almost all end in that search.
