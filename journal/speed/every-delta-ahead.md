# Every delta ahead, from what changed

[A later entry](a-new-weight-copies-nothing.md) has newer figures, and old maps are no longer kept.

A cache decoded a whole snapshot for each delta's base, so it built only twelve deltas ahead, and sleepers waited in turn for the rest.
In `grown`, warm clients waited 9 and 21 s on sockets. The simulation, in which building is free, gave 2.1 and 10.

## What was done

1. **Change sets in memory** (`archive/past.rs`). Each old list is kept as its changes from a later one. A change of weight or flags takes 12 bytes. Maps are kept in the same way,
   so none is sorted twice. All deltas are built ahead, shortest lag first, until a document's replies take 200 MiB.
2. **A decoded document keeps its lean body,** which had been rebuilt six times for each. The encoder copies no entry but to rename its family.
3. **Less for each old document.** The base's files aren't read again for each, the last list is at hand to compare with, and scattered entries are loaded in batches.

These are seconds of CPU at 80,000 relays, by `bench/archive.py`. The first four rows are single runs on a very busy machine, and a † means no link-time optimisation, which cost much here.
The last two are three runs each, all side by side on a quiet one. Between steps 1 and 2, entries also became [shared pointers](../bugs/a-client-holds-one-copy-of-an-entry.md).

| | A new cache serves | Its history | An hour: lags to 48 | All lags | A restart: all lags |
|---|---|---|---|---|---|
| Release 0.4 | 12.5 | 137 | 15.3, 15.6 | 49, 53 | 41 |
| [Deltas on disk](deltas-on-disk.md) † | 10.4 | 118 | 9.4 | 32 | |
| Step 1 † | 8.0 | 94 | 4.6 | 16 | |
| Step 2 † | 7.7 | 92 | | | |
| Step 2 | 3.4 to 3.5 | 53 | 2.9 to 3.0 | 11.7 to 12.3 | 21 to 23 |
| Step 3 | 2.7 to 3.3 | **39** | **3.2 to 3.4** | **12.3 to 13.1** | 17 to 18 |
| Target | 3 | 30 | 3 | 10 | |

From step 1 on, the history's figure includes all 167 deltas for clients. Release 0.4 had built twelve by then.

The bytes are those of 0.4. Its codec, linked beside this one for one run, agreed on 5,000 arbitrary pairs of documents. `crates/server/tests/api/lags.rs` compares what is served with the codec.

## Wrong guesses

- I expected 15 ms a delta, and it takes 75. In the encoder's main function, 70% of the samples were on the first load from an entry.
- Loading in batches was meant to cure that. An hour's deltas got about 6% slower with step 3, which was kept for the history and the restart. Its three parts weren't measured apart, so the batches may gain nothing.
- Copying a list into fresh memory every eighth period gained nothing: 75 s against 71, on a busy machine.
- Not returning freed memory at once saved 4 of 12 s in the kernel, within the noise of the total, for 26 MiB more at the peak. It was left out.

## The misses and their rooflines

**Deltas.** The format codes one adaptive bit for each of the base's entries, so no encoder of these bytes can skip quiet ones. By count of symbols, a delta of the mean lag needs about 5 ms, and all of them 1 s.
The rest goes on about nine passes over 80,000 scattered entries: making the base, pairing, families, order by address, three searches for a first holder, and coding.
An encoder that reads columns kept from one lag to the next would need none of them. It would be a second implementation of the models' inputs, and wasn't built.

**History.** Each document is verified, which means writing out and hashing both its texts. With decoding, that is about 0.1 s, or 17 s for a week. Clients' deltas add 12 s, and storing most of the rest.

## What it costs

A cache with a full week peaks at 290 MiB, and 384 after two bad hours. Release 0.4 took 151 until clients asked for long lags, and then 221 and 332.
A cache that nobody asks now spends those 13 s too. Building is on its own thread, and shares the core evenly with answering. What that costs a saturated cache wasn't measured.

## `grown` on sockets

Commit `2aa7ca0` ran on 30 quiet cores, with seeds 58310 to 58312. The generator was at most 8 ms late at p99, and every client finished.

| p99, s | Warm | Cold |
|---|---|---|
| An ordinary hour | 2.00, 2.05, 2.11 | 16.6, 16.6, 16.6 |
| The herd with failures | 10.2, 8.2, 7.0 | 41.5, 38.4, 37.9 |
| Its floors | 6.5, 0.7, 0.05 | 20.0, 16.6, 13.8 |

The first seed is what the simulation gave, so building no longer delays anyone. What is left is the order in which full links serve their clients.

In one simulated run at `cec5558`, `grown-fifth-leaves` gave 1.95 s warm and 16.4 s cold. That of `grown-new-keys` was stopped after 100 s on one core, so it has no figure.
