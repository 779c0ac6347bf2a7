# A refusal with a token

Five loads missed their targets on the cache's side. For each we printed every event of the slowest simulated clients. The figures are warm and cold p99
in seconds, from `lanternway-lab simulate` with `--shrink 2` (4 for `overload`, 8 for `deltas-80k`, 1 for the small loads). The client's machine was
changing meanwhile, so only figures on one line are paired.

## A rush was a lottery

We had guessed at padding, or at a delta that queued twice. Both were wrong. The slow clients were one period behind, and had been refused by seven servers in a row.
A small reply could wait only 30 ms. That is right when one cache is popular, and wrong when all are full: whoever is unlucky then sits in the budget's pauses.

| Option | Why or why not |
|---|---|
| A longer queue for everyone | Not built. A popular cache stays full, so every client of it would wait that long, every hour |
| A flag in later questions that says "I will wait" | Not built. It saves a round trip, but a forger would set it too |
| Receipts for replies, so that a flood shows up | Not built. The server would have to remember every reply |
| **The refusal carries a token and a wait** (38d5cb0) | A client that has been refused before comes back proved, and may queue for 2 s. `rush`, seed 41870: 3.01, 4.67 became 1.36, 5.44 |

With a queue of 1 s, `overload` gave 4.35, 21.8 against 2.94, 18.2.

Cold clients got worse at first, since their first flights were now refused. Without one they can't measure their line, and began as slowly as TCP once their
turn came. First flights got a queue of their own: 1.47, 4.16.

A server learns from the token's return that some other had refused. A second guard is asked for few other reasons.

## Forged datagrams

The same token lets an honest client leave the pool of unproved datagrams without a stream. That made a short burst for the pool affordable.
The lab's flood had come in bursts, which honest questions slipped between. With an even one, `forged-junk` had stood at 2.1, 7.7.

| Burst | `forged-junk`, seed 1 | `default`, seed 41871 |
|---|---|---|
| 4 s | 0.75, 4.48 | 0.496, 1.73 |
| 2.5 s | 0.74, 3.52 | 0.504, 1.84 |
| 2 s | 0.72, 2.37 | 0.504, 1.70 |
| **1.5 s** (e2165bf) | 0.69, 1.52 | 0.508, 1.70 |
| 5 s, less twice the wait of long replies | 0.74, 5.31 | 0.496, 1.71 |

We landed 38d5cb0 with the simulated flood test failing by 18 ms, and two tests of what the path sees. Proved questions now pass unproved ones (929ed21), which mended
the first. The others expected zeros where every client now sends the same eight bytes.

## The rest

| Finding | Change | Effect |
|---|---|---|
| Lags of 7 to 12 were padded to 13,970 bytes, and one flight held 13,777 | A fifth part | `range-calm` warm 0.42 to 0.25 |
| A pull weighed in the queue only what it had asked for so far, a quarter of an 80 kB delta. Promises were then out by three times, and clients asked around | A pull states what will follow | `deltas-80k`: 21 requests a warm client to 9, and 21.0 to 18.4 s (the first at shrink 4) |
| The slowest cold clients were the far ones, who paid the same queue and three long round trips | Near pulls give way by three times the difference | `default`, seed 1, cold 1.57 to 1.42; `rush` 4.16 to 3.78 |
| Each of ten shared addresses needed more than its 1/32 of the link | 3/64 for a host; a range's 1/16 is unchanged | `shared-addresses`, seed 1, cold 2.37 to 1.41 at 1/16 |

Two things were tried and dropped. Halving the 3% of the link that is left unused gained 0.06 s, but IPv6's headers alone need half of it. Statuses that told
the true remaining wait changed nothing: `overload` cold 22.3 and 23.8 became 23.0 and 22.5.

Under `overload` the links stay full to the end. Counted at the servers, refusals and statuses are 1% of the datagrams' bytes, and snapshots' pieces are a tenth more
than clients need. Clients count only 3% extra, so the rest is probably pieces that were on their way when a block was moved to another cache.

## Far lines that lose packets (047a21f)

With 8% loss and round trips of about a second, pulls took 50 s at the median and streams 19. We blamed the back-off, which was half of it. The other half was
that the first pull is repeated after 1 s, and the round trip was counted from the repeat: 1.2 s read as 0.2 s, so a sixth as much was asked for ahead.

| 400 such cold clients | Median, p99 |
|---|---|
| Before | 50 s; 34 never finished |
| Light loss ignored below 256 kbit/s | 34, 106 |
| The round trip counted from the first pull | 38, 59 |
| Both | 22, 34 |
| **Both, but at most two thirds of the measured line** | 26, 42 |

Without the last limit a pull would keep all of a slow line from a TCP download, and it overflowed a short queue by 17%. At three quarters it took 77% of a shared
256 kbit/s line, where three ranges take 73%.

A policer with a 10 kB burst drops some first flights whole, which leaves no gap to see. Asking ahead in proportion to the square of the share that was heard took
the bytes sent from 935 to 632 kB on real sockets (ea608d9). A burst of 32 kB still passes for a fast line, and the caches send 970 kB.

We switched off six of the pacing's rules in turn. Two weren't needed and went (a4fa2dd), and `policed` fell from 19.7 to 18.4 s. Without three of the others it took
22 to 24 s, and without the sixth, two tests fail.

## Memory

The peak of 244 MiB at 80,000 relays was measured at b06a7bf, before documents were held once and texts went to the disk (3af0e5c). The same three periods now peak at 169 MiB.
A cache that follows 21 documents and serves every delta and text peaked at 177 MiB, and at 137 once it returned freed memory at once, as authorities do (ea608d9).

## What a second reading found

Tiny pulls weighed almost nothing against a share, and could take every place in the common line. Its limit went, since every waiting reply belongs to a table that is bounded already.
A pull's claim of what would follow could excuse its range's debt, so only bytes that were sent now count. The slowest of up to three first flights set the rate
that every server was asked for, so the slowest of several is now passed over. Two servers that collude can still set it, and a third can read it.

## Beside TCP, and the cost in CPU (f149899)

These are from real processes on a busy machine, as medians of three. `bench/one_line.py shared` gives a cold start's share of a line beside a TCP download:

| Line | Pulls | Three ranges |
|---|---|---|
| 256 kbit/s, 100 ms | 74% | 77% |
| 2 Mbit/s, 100 ms | 36% | 63% |
| 10 Mbit/s, 40 ms | 42% | 40% |
| 10 Mbit/s, 150 ms | 20% | 18% |

Two earlier runs gave 35 and 40% against 42 and 39 on the third line, and 18 and 19% against 18 and 17 on the last. So on that one pulls may take a point or two more.

A delta by datagram costs a cache 124 µs, against 122 in release 0.2, and by stream 153 against 132. A snapshot costs 2.0 ms pulled, against 1.55 in ranges. A quarter of the pull's
cost is loopback's receiving, and pieces already go out with segmentation offload, so we changed nothing.
