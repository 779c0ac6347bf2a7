# What probes cost, and where an authority's memory went

At 80,000 relays an authority spent 26 to 30 s of CPU a period, against a target of 15, and about 500 MiB against 300. The load here is that of
`scenarios/ten-times-steady.toml`. Each figure is from one run of two or three periods, as the median of nine authorities.

## The sweep

A profile of the prober's thread on a busy 32-core machine showed 10.3 s a period, half of it in the kernel. Most of the rest was signatures. Half a second went on
working out the rules from the whole list, ten times a second.

| Change | Effect |
|---|---|
| Check answers 512 at a time, work out the rules once a list, and keep each finding under a keyed hash (146f1fb) | 10.3 s to 6.7; the part outside the kernel from 5.3 to 2.4 |
| Close with a reset, in the same commit | Less than I thought. A later trace showed that the HTTP library still closed the connection first, which was 9% of the thread's samples. That call is now ignored; the gain is not measured |
| Repeat a nonce, and compare the signature's bytes | Not built: whoever had seen one answer could repeat it |
| Probe by datagram | Not built: `Running` must mean that the port takes connections |

A false signature spoils a batch, so a key joins batches only after it has passed alone. That also keeps out keys of small order, which the rule for batches would pass.

## A busy machine and an idle one disagree

| 80,000 relays | Release 0.2 (17d6d49) | Since, with the changes to votes and documents |
|---|---|---|
| Busy machine: CPU a period, and the prober's part | 25.9 s, 10.3 | 12.8 s, 6.7 (e8037f4) |
| Idle 32-core virtual machine: the same | 37.9 s, 14.3 | 27.7 s, 12.0 (b06a7bf) |
| The idle one: peak memory | 560 MiB | 296 MiB |
| The idle one at 8,000 relays: CPU, and peak memory | 9.9 s, 131 MiB | 5.9 s, 62 MiB |

The two sizes ran side by side on the idle machine, without the checker. So the target for CPU is met on one machine and missed on the other. My guess is that on loopback a probe
pays for waking the relays' threads on idle virtual cores, since the links' thread is as much dearer. I did not confirm it, nor rule out the allocator's setting below.

## The vote

Forming opinions took about 0.4 s at the cut. Half of that held every relay against every pattern of `bad_exits`, which is now indexed. Looking each measurement up once,
and not four times, took a test of 80,000 relays from 154 to 164 ms down to 116 to 132 (deeb307). Without a bandwidth file it stayed at about 90.

I didn't move the rest before the cut. Ranges' shares and the thresholds depend on the last uploads, so only the look-ups could move, which are about half.
That would save some 60 ms of a round of 940, for a second path through the judge.

## Memory

A heap profile at 24,000 relays had 89 MiB alive at the peak. The uptime history, measurements and findings were 6 of that, so they were left alone; documents were over half.
But mimalloc gives pages back only when their thread next works in that part of its heap, and an authority's threads work in turn. With no delay, the peak at 80,000 relays fell
from 328 MiB to 268, and at 8,000 from 74 to 61. CPU rose from 12.8 s to 13.6, in one run each on the busy machine.

Release 0.2 passed over such a setting because it needs unsafe code. An environment variable would have reached only the packaged units, so one call now has a small crate to itself (e265d2e).

## Relays that wait

The sweep covered only listed relays, and a finding lasts two and a half sweeps. So a relay that uploaded four periods before genesis had no `Running` in the first list.
Keeping its first finding for ever would have listed dead relays as running, and a restart would have lost it. The sweep now takes every certified relay that no list shows yet.
