# Releases side by side, and void runs

The manual gives only today's figures. These are the comparisons that were measured with them, by [the same methods](../../docs/performance.md).

## Downloads

A build just before 0.6 took up to 10 s warm and 50 s cold in `grown` with failing caches, on three other seeds, and one cold client gave up.

On simple paths, 0.5.1 took 0.5 s warm and 1.3 to 1.6 s cold, in turn with commit 8b1c35a1's 0.5 s and 1.5 to 1.8 s.

Commit 1be43fd6, which behaves as 0.6 does in an overload, left 57 to 60% without a list at 3.3 times the links, and 83 to 85% with a sixteenth of a core.

## Void runs on separate machines

The load generators were over 0.1 s late, and in the overload 7 s.

| Load | Measured | Floor | Target |
|---|---|---|---|
| `stand-in-overload`: as many warm clients at 3.3 times what the links carry, and at ten times | **10% and 14% had no list** after a minute, void | 20 and 31 | All finish |
| `stand-in-failures`: 2,000,000 clients in 5 s, while a third of the caches fail | 2.5; 5.4, void | 0.26; 2.1 | |
| `grown-tenth`: 50,000 relays, 200 caches of which 30% fail, 300,000 clients in 10 s | 7.4; **33**, and a void run of **8.4; 35** | 2.5; 18 | 8; 28 |

## Making the list

The figures are of 0.6, and those in brackets of 0.5.1.

| | 8,000 relays | 50,000 relays | Floor |
|---|---|---|---|
| From the cut to six signatures | 0.37 to 0.38 s (0.37 to 0.40) | 0.61 to 0.73 s (0.66 to 0.80) | 0.2 s, for four crossings between sites |
| Until every authority serves the list | 0.74 to 0.75 s (0.74 to 0.77) | 1.2 to 1.4 s (1.2 to 1.4) | 0.3 s, with one to the farthest |
| From six signatures until the caches serve it | 0.28 to 0.31 s (0.27 to 0.29) | 0.53 to 0.64 s (0.60 to 0.76) | |
| A listed relay's receipt, median | 0.75 to 0.76 s (0.84 to 0.85) | 0.74 to 0.75 s (0.78 to 0.80) | 0.2 s, for two round trips |
| The same, p99 | 1.05 to 1.08 s (1.07 to 1.08) | 1.2 s (1.2 to 1.4) | 0.36 s, from the farthest site |
| An authority's processor time in a period, median | 2.6 to 2.9 s (3.1 to 3.3) | 9.6 to 10.8 s (12.5 to 13.8) | |
| Its peak memory | 63 to 64 MiB (62 to 63) | **219 to 220 MiB** (207 to 208) | About 100 MiB at 50,000, with a target of 200 |

## A cache, in replies a second

| Reply | 0.5.1 | 0.6 | nginx, as the floor | Tor |
|---|---|---|---|---|
| A delta of 2 kB, on a new connection | 19,500 | 16,400 | 21,000 to 22,600 | |
| The same on an open one | 48,600 | 46,300 | 50,500 to 59,200 | |
| A delta of 16 kB, on a new connection | 18,000 | 16,900 | 21,000 to 21,400 | 7,500, of 13 kB |
| A snapshot of 464 kB, likewise | 6,200 | 6,200 | 12,800 to 13,000 | 1,000, of 580 kB |

Release 0.7 takes as long as 0.5.1 for a delta on a new connection: 62 µs beside 61, as medians of five runs on a busy machine.

## A policed line

| Burst | 0.5.1 | 0.6 | curl, as the floor |
|---|---|---|---|
| 10 kB | 16.6 s, and 706 kB sent | 16.2 s, and 707 kB | 15.1 s, and 566 kB |
| 32 kB | 16.0 s, and 1,313 kB | 15.3 s, and 1,107 kB | 14.4 s, and 575 kB |
