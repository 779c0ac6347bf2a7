# Why real sockets disagreed with the simulator

On 4 to 7 cores, `throttled-phones` took over 70 s where the simulation gave 6.5, and left up to 424 clients unfinished. One run of `a-country-returns` lost 1,556 of 3,500. Nothing had been profiled.

## They agree when the machine has the cores

Each load ran alone on 32 idle cores, once, on seed 1. Figures are p99 seconds, warm and then cold.

| Load | 6a12bbb6 | 410ea8b9 | 6a12bbb6, simulated |
|---|---|---|---|
| `throttled-phones` | 6.59; 45.6 | 7.49; 35.3 | 6.5; 47 |
| `a-country-returns --shrink 2` | 2.50; 14.1 | 2.56; 13.4 | 2.3; 14.2 |
| `grown --shrink 3` | 8.70; 48.1, and one unfinished | 8.45; 39.4 | 8.8; 46.1 |

These are the seconds of processor time in that run of `throttled-phones` at 410ea8b9:

| Role | In the 25 s of warm-up | In the wave, of about 40 s |
|---|---|---|
| Ten caches, building deltas | 112 | 46, for the next list |
| The same, serving | 8 | 29 |
| Load generators | 71 | 50 |
| Authorities | About 75 | 54 |

So the warm-up alone needs over ten cores. On four, the same load took 27.6 and 55.3 s. The generators have priority, and each cache's builder got a thirtieth of a core. It never finished the work of its start, and clients waited for their deltas to be built.
They took that for silence, and made 9.8 requests each in place of 3.7. Both guesses were thus right, but the run measured a restart on a thirtieth of a core, and said so nowhere.

## What was changed

| Change | Gain |
|---|---|
| The gauge `archive_unbuilt_replies`, and a note in the lab's report for each cache that is still building as the first clients come | Such a run now says what it is |
| The simulation charges each delta that is built just after a list has come | None. Building had been free there. A restarted cache's still is |
| A question hastens all the deltas that its padding needs at once. Each had waited behind a build that nobody awaited | Up to half of its wait, by reasoning. Not measured |
| Making the list in use no longer discards the last base, so the next base is one step away | Making bases was a tenth of a starting builder's profile. Not measured afterwards |
| Where a delta's signatures begin is found once, and not for each question | It was 2% of the serving thread. Not measured afterwards |

## What building costs, and its roofline

At 50,000 relays and lags up to 48, on a quiet core, a list's delta takes 18 ms and a map's 35. Reading a base from the disk takes 52 more, once after a start. By count of symbols a delta needs about 3 ms.
The profile is flat: packing the base's map 27%, naming families 14%, changed entries 11%, finding first holders 8%, and page faults and their release 13%, which overlap with those.

I left the encoder alone. All of a week's deltas take under half a percent of an hour, and are built long before the top. They matter only after a start or a late list, and no one change would save over a quarter.

A calm cache also spends far more on a datagram than the simulation charges: about 6 ms on one of these clients, at a tenth of its core. No function has over 2.5% of that, and I take it for the cost of waking with cold caches.
Under load the charges hold. At a tenth of a core, 16,263 and 16,605 clients [gave up on sockets](a-tenth-of-a-core.md#on-real-sockets) with deltas of 2.1 kB, and 16,707 in simulation with 2.3.

## The closing comparison

A virtual machine of 32 cores ran 6a12bbb6 (*old*) and 27fd827b (*new*) in turn, on seeds 73201 to 73203, without link-time optimisation. Four loads ran at once, on shared cores, so that nine would fit.
That was still too many: **the machine's host withheld 25, 9 and 707 s of its cores from the old runs, and 806, 5,120 and 163 from the new ones.** The second new run is void throughout. It was repeated once, at 88120e60, and lost 691 s.

Figures are p99 seconds, warm and then cold, with the floors of the new run. A run is *void* if its generator or its link was over 0.1 s late. A † marks one in which most caches were still building as the first clients came, which the old build can't tell.

| Load | Seed | Old | New | Floors | Target |
|---|---|---|---|---|---|
| `throttled-phones` | 73201 | 6.91; 45.1 | 7.55; 34.8 | 4.08; 25.4 | 5; 30 |
| | 73202 | 6.98; 45.1 | Not printed. Repeat: 7.55; 35.8 † | 4.08; 26.0 | |
| | 73203 | 8.70; 45.1 | 7.30; 35.3 | 4.10; 25.5 | |
| `censored-phones` | 73201 | It has no such lines | 3.14; 7.10 | 0.96; 3.04 | See below |
| | 73202 | | Void: 34.3; never, and 11 unfinished †. Repeat: 2.75; 6.02 | 0.96; 3.09 | |
| | 73203 | | 3.46; 6.66 | 0.95; 3.05 | |
| `only-mirrors` | 73201 | Likewise | Void: 6.27; 8.45 | 0.96; 3.04 | 2; 5 |
| | 73202 | | Not printed. Repeat, with 24 generators, void: 5.89; 7.62 † | 0.96; 3.09 | |
| | 73203 | | Void: 4.42; 5.31 | 0.97; 3.05 | |
| `a-country-returns` | 73201 | 2.40; 13.7 | Void: 2.59; 14.1 | 1.59; 7.17 | 2; 10 |
| | 73202 | 2.43; 14.1 | Void: 34.3; 58.9, and 2 unfinished. Repeat, void: 21.5; 35.3 | 1.56; 7.11 | |
| | 73203 | 2.43; 14.1 | **3.07**; 14.1 | 1.56; 7.17 | |
| `most-caches-hostile`, the worse period of each | 73201 | 5.12; 8.45 | 2.94; **10.5** | 0.67; 3.32 | 2; 4 |
| | 73202 | 4.06; 4.74 | Void: 26.1; 41.5. Repeat: 2.43; 4.35 | 0.64; 3.29 | |
| | 73203 | 3.42; 6.53 | 1.78; 4.22 | 0.63; 3.34 | |
| `grown` | 73201 | 10.8; 50.7, and 1 unfinished | 9.86; 43.5 | 5.82; 27.8 | 1.35; 1.2 floors |
| | 73202 | 5.76; 42.0 | Void: 565 unfinished. Repeat: 5.44; 32.5 | 1.94; 17.2 | |
| | 73203 | 12.5; 48.6 | 7.87; 35.3 | 4.44; 22.4 | |
| `third-fails-behind` | 73201 | 6.91; 11.9 | 7.23; 11.5 | 2.56; 7.23 | 1.7; 1.3 floors |
| | 73202 | 5.25; 10.8 | Not printed. Repeat: 4.93; 9.22 | 1.88; 5.66 | |
| | 73203 | 4.99; 10.8 | 4.86; 9.98 | 1.65; 6.17 | |
| `late-list`, from its publication | 73201 | 2.81 | 2.77 | 1.25 | 1.7 |
| | 73202 | 3.07 | Void: 12.6. Repeat: 2.92 | 1.43 | |
| | 73203 | 3.11 | 2.77 | 1.37 | |
| `default` | 73201 | 2.53; 3.74, starved | 0.704; 1.78 | 0.26; 0.76 | Cold 1.5 |
| | 73202 | 0.768; 2.34 | It ran out of time. Repeat: 0.736; 2.08 | 0.26; 0.76 | |
| | 73203 | 4.67; 8.96, starved | 0.736; 2.34 | 0.25; 0.76 | |

The rest is of the runs that count, in the order of their seeds.

| | Old | New | Target |
|---|---|---|---|
| `grown`: a cold client's requests | 66, 64, 53 | 35, 27, 26 | 20 |
| Servers that see it | 18.2, 16.6, 18.6 | 11.7, 11.2, 11.4 | 12, met |
| The authorities' share of bytes, % | 0.88, 0.66, 0.85 | 0.09, 0.00, 0.27 | 0.5, met |
| `throttled-phones`: policed lines with datagrams, warm | 7.04, 7.10, 9.34 | 7.74, 7.10, 7.17 | 5 |
| Cold | 28.9, 29.2, 45.6 | 28.7, 30.2, 29.4 | 30 |
| Without datagrams, warm | 8.32, 8.70, 8.45 | 9.22, 9.86, 8.83 | 5 |
| Cold | 48.6, 50.2, 45.6 | 36.4, 40.4, 36.4 | 30 |
| `censored-phones`: flows cut, warm, with and without datagrams | | 3.36, 3.30, 3.71 and 4.80, 3.62, 6.34 | 3 |
| Cold | | 6.02, 6.02, 7.42 and 7.30, 6.21, 8.13 | 10, met |
| Only IPv6, warm | | 1.28, 1.31, 2.03 and 1.98, 1.70, 1.89 | 2, met in five of six |
| Cold | | 3.62, 3.46, 4.06 and 4.29, 3.74, 4.22 | 5, met |

- **The checker.** The old build's `grown` failed promise 2 on every seed, because the history lacked one authority's `in-use` event. The lab's observer records none if its request fails, so that shows no late list.
  Every new run passed but the void one of seed 73202. There `grown`'s authorities served up to 7 s late, `most-caches-hostile` lacked an `in-use` event, and `censored-phones` got no verdict.
- **`only-mirrors` has no figure that counts.** Its 600 clients are real, and its generators were 0.9 to 2 s late.
- **`two-weeks-away`** ran once, apart, at 27fd827b: 4 caches and 4 authorities on 4 cores, with 200 s of warm-up and no checker. It gave 9.09 s with a floor of 7.0, and is void, at 0.15 s late. Each cache built for 46 s, and signing the history took 229 s, twice.
- The calm first period of `most-caches-hostile` is void in every run, with generators 3 to 5 s late. In the repeat, 16 of `grown`'s caches were still building in its first period, which has only ten clients. So were 37 and 2 of `late-list`'s in the first and third new runs, a period before its list.
- `a-country-returns` needs the most cores, and is the first to fall apart without them. Its one new run that counts is a quarter slower warm than the old ones.

```sh
r() { load=$1; shift; lanternway-lab run scenarios/herd/$load.toml --seed $seed --json "$@" >$load.json; }
(r grown --shrink 3 --set clients.count=30; r third-fails-behind --shrink 8) &
(sleep 15; r throttled-phones; r late-list --shrink 16) &
(r a-country-returns --shrink 2; r censored-phones; r default --shrink 4) &
(r only-mirrors; r most-caches-hostile) &
wait; python3 bench/herd_summary.py *.json
```
