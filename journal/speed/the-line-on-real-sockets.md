# The line on real sockets

The [client's side](one-place-in-one-line.md) and the [cache's side](a-line-as-fast-as-the-scarcer-resource.md) of the line were designed in the simulation, where the kernel is a model and a restart takes no work. This entry checks them on real sockets.

## What was compared

*Old* is commit 9fee9f6e, whose cache and download schedule are those of 0.4. *New* is e0b8faf6. It has the line and the [cheaper cache](a-cache-that-does-more-with-one-core.md), so the table doesn't say what either gains alone. It lacks the later changes to pulls, to broken promises and to the share of unproved questions.

They ran in turn on seeds 444531 to 444533, which were drawn for this. [Another entry](figures-of-earlier-releases.md#the-herd-under-strain) has the machine and the commands.
The old commit was built with the lab's change of 41c709b4, so in both the generators go before the servers, and `caches_starved` is reported.
Old deltas were 1.9 to 2.2 kB. New ones are 105 to 109 bytes longer, which raises their floors.

## Results

Waits are p99 seconds, with the floor in brackets. Requests are for each warm client. *Late* is the p99 lateness of the generator and of the link. A run is void if either is over 0.1 s, and its waits then count for nothing. The checker passed every run.

| Load | Build, seed | Warm | Cold | Requests | Gave up | Late | Starved | Void |
|---|---|---|---|---|---|---|---|---|
| `small-caches`, `cpu = 0.5` | Old, 1 | 1.28 (0) | 3.74 (0.06) | 2.42 | 0 | 0.023, 0.024 | 45% | |
| | Old, 2 | 0.992 (0) | 2.46 (0.05) | 1.95 | 0 | 0.003, 0.002 | 24% | |
| | Old, 3 | 0.976 (0) | 1.65 (0.06) | 1.87 | 0 | 0.003, 0.002 | 28% | |
| | New, 1 | 0.512 (0) | 1.38 (0.08) | 1.29 | 0 | 0.003, 0.001 | 15% | |
| | New, 2 | 0.512 (0) | 1.33 (0.05) | 1.29 | 0 | 0.003, 0.001 | 16% | |
| | New, 3 | 0.512 (0) | 1.20 (0.06) | 1.26 | 0 | 0.003, 0.001 | 16% | |
| `small-caches --shrink 2`, `cpu = 0.25` | Old, 1 | 8.32 (0) | 17.4 (0.10) | 11.7 | 0 | 0.065, 0.079 | 49% | |
| | Old, 2 | 8.96 (0) | 17.7 (0.09) | 12.1 | 0 | 0.072, 0.013 | 62% | |
| | Old, 3 | 7.68 (0) | 17.9 (0.07) | 10.7 | 0 | 0.031, 0.004 | 43% | |
| | New, 1 | 0.584 (0) | 1.97 (0.11) | 1.52 | 0 | 0.003, 0.001 | 28% | |
| | New, 2 | 0.592 (0) | 1.98 (0.10) | 1.52 | 0 | 0.003, 0.001 | 26% | |
| | New, 3 | 0.640 (0) | 2.03 (0.09) | 1.62 | 0 | 0.003, 0.001 | 27% | |
| `ten-times-the-clients` | Old, 1 | 27.1 (8.83) | | 31.9 | 0 | 0.057, 0.528 | 49% | Void |
| | Old, 2 | 27.9 (8.70) | | 32.2 | 0 | 0.065, 0.512 | 46% | Void |
| | Old, 3 | 26.1 (7.55) | | 29.9 | 0 | 0.046, 0.236 | 44% | Void |
| | New, 1 | 9.09 (9.22) | | 3.30 | 0 | 0.003, 0.001 | 21% | |
| | New, 2 | 9.47 (9.22) | | 3.33 | 0 | 0.003, 0.001 | 22% | |
| | New, 3 | 8.32 (8.00) | | 3.09 | 0 | 0.003, 0.001 | 21% | |
| `lasting-overload` | Old, 1 | Never (12.4) | | 1.62 | 71% | 0.416, 0.392 | 66% | Void |
| | Old, 2 | Never (12.4) | | 1.45 | 72% | 0.107, 0.936 | 65% | Void |
| | Old, 3 | Never (9.98) | | 1.53 | 61% | 0.097, 0.238 | 65% | Void |
| | New, 1 | 9.09 (13.1) | | 3.48 | 0 | 0.003, 0.001 | 21% | |
| | New, 2 | 9.34 (13.1) | | 3.55 | 0 | 0.003, 0.001 | 21% | |
| | New, 3 | 7.81 (11.1) | | 3.12 | 0 | 0.003, 0.001 | 20% | |
| `third-fails-behind --shrink 4` | Old, 1 | 4.35 (0.01) | 10.4 (4.93) | 5.06 | 0 | 0.004, 0.002 | 47% | |
| | Old, 2 | 4.74 (0.01) | 10.9 (4.99) | 5.08 | 0 | 0.004, 0.002 | 47% | |
| | Old, 3 | 4.48 (0.01) | 10.4 (4.93) | 5.41 | 0 | 0.008, 0.002 | 48% | |
| | New, 1 | 3.84 (0.01) | 9.60 (4.99) | 3.14 | 0 | 0.003, 0.001 | 55% | |
| | New, 2 | 4.42 (0.01) | 10.5 (5.06) | 3.03 | 0 | 0.003, 0.001 | 56% | |
| | New, 3 | 3.90 (0.01) | 9.47 (4.99) | 3.28 | 0 | 0.003, 0.002 | 59% | |
| `all-caches-restart --shrink 4` | Old, 1 | 25.3 (2.00) | 37.9 (2.66) | 31.7 | 0 | 1.1, 0.84 | 82% | Void |
| | Old, 2 | 22.5 (2.00) | 31.7 (2.56) | 32.7 | 0 | 0.18, 2.69 | 78% | Void |
| | Old, 3 | 22.8 (1.98) | 33.8 (2.56) | 34.0 | 0 | 0.109, 1.7 | 78% | Void |
| | New, 1 | 4.42 (2.00) | 10.5 (2.69) | 6.42 | 0 | 0.17, 0.091 | 72% | Void |
| | New, 2 | 5.12 (2.00) | 9.60 (2.62) | 6.69 | 0 | 0.054, 0.125 | 74% | Void |
| | New, 3 | 5.18 (1.98) | 11.9 (2.59) | 7.43 | 0 | 0.089, 0.24 | 76% | Void |
| `all-caches-restart --shrink 8` | Old, 1 | 23.0 (2.00) | 32.8 (2.75) | 26.6 | 0 | 0.106, 0.029 | 66% | Void |
| | Old, 2 | 21.2 (2.00) | 29.4 (2.62) | 21.9 | 0 | 0.036, 0.004 | 60% | |
| | Old, 3 | 20.2 (1.98) | 30.2 (2.56) | 20.8 | 0 | 0.061, 0.019 | 56% | |
| | New, 1 | 4.29 (2.00) | 11.3 (2.78) | 6.15 | 0 | 0.023, 0.037 | 67% | |
| | New, 2 | 4.42 (2.00) | 9.34 (2.66) | 6.06 | 0 | 0.026, 0.058 | 67% | |
| | New, 3 | 4.06 (1.98) | 10.5 (2.59) | 6.03 | 0 | 0.032, 0.029 | 63% | |

## What it shows, and what it doesn't

- Caches that are short of processor time gain most clearly, and both builds' runs count there. A quarter of a core still misses its target of 0.55 s.
- Under overload the new build stays within 1.04 floors, and nobody gives up. Its p99 in `lasting-overload` is close to those clients' patience of 10 s. It beats the floor there, which serving in order of arrival can do.
- The old build's overloads made the link late on their ten cores, so they give no ratio. Its 26 to 28 s at ten times the clients is half of the simulation's 55 s. The cause wasn't traced, so the simulation may overstate that collapse.
- The old requests in `lasting-overload` look few because those of a light client that gave up aren't counted.
- `third-fails-behind` needs fewer requests, but the old and new waits overlap, and both are far from the target of 2 s. It had no limit on `cpu`. Its caches waited for a core about half the time, so part of the wait may be the machine's.
- `all-caches-restart --shrink 4` is void in both builds. Forty caches start at once on 32 cores, and shrinking doesn't lessen that work. That is the likely cause, but it wasn't profiled.
- So that load was run once more, with `--shrink 8` and the same seeds. The collapse is gone, but the target of 3.5 s is missed. No useful byte came in the first second after the caches were started again, where the simulation has them serve after half a second.
- The host was busy during the old build's first seed: the cores waited for it for 95 s in all, against 0.4 to 8.3 s in the other five rounds of six loads. That may be why 1.28 and 3.74 s stand out.
- The first six loads together, with the lab's own work, took 1,760 to 1,900 s of CPU in the old build, and 610 to 705 s in the new.

## With the gauge, the shorter padding and calls

811632ef and cf100d23 ran in turn on seeds 739161 to 739163, without link-time optimisation. Only the first two loads had the machine to themselves, and the host was busy in the older build's first seed. Waits are warm p99 seconds, on simple paths unless said.

| Load | 811632ef | cf100d23 |
|---|---|---|
| `small-caches`, half a core | 0.52, 0.51, 0.52 | 0.51, 0.51, 0.52 |
| The same on true paths | 1.57, 1.23, 1.41 | 0.81, 0.82, 0.86 |
| A quarter of a core, shrunk twice | 0.95, 1.00, 0.71 | 0.85, **1.30, 1.36** |
| `overstated`, shrunk twice; cold | Timed out, 1.23, 1.46; 4.2, 6.5 | 0.66, 0.68, 0.76; 2.8, 2.8, 3.1 |
| `third-fails`, shrunk four times | 2.34, 2.46, 2.24 | 2.43, **2.75**, 2.27, with a quarter more requests |
| `third-fails-behind`, likewise | 5.2, 4.7, 4.8 | 3.7, 3.7, 3.6 |
| `ten-times-the-clients`, on true paths | 15.6, 15.2, 19.2 | 10.0, 10.1, 11.8 |
| `lasting-overload`, on true paths: gave up, of 45,000 | 9,703, 10,381, 14,098 | 0, 13, **5,908** |
| `policed`, as a multiple of curl | 1.04, 1.10, 1.23 | 1.17, 1.11, 1.11 |
| `late-list`, shrunk sixteen times, on five cores | Timed out, void, void | **Timed out** three times, which wasn't traced |
| The same on 32 cores | Not run | 2.1, 1.8, 2.1, with 16 requests |
