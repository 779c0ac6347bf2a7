# Waking less often

At 80,000 relays an authority spent 20 to 28 s of CPU a period, against a target of 15. The load is `scenarios/ten-times-steady.toml`. The profiles are of one authority
for 60 s, by `perf record -g`, with the kernel's time sorted by system call.

A run's median flatters it. CPU is counted from cut to cut, and the last span has the sweep but under half of the uploads. The largest figure is the one for a whole period.

## Where it went

| Thread, at cad35e0 on a busy machine | Seconds | Of which |
|---|---|---|
| Prober | 11.6 | 5.2 sockets, 2.2 signatures, 2.0 page faults and giving pages back |
| Protocol | 6.7 | 2.2 signatures, mostly those of batches; about 1.5 is the round |
| Public port | 3.4 | 2.2 in the kernel, over half of that going to sleep and waking |
| Links | 2.9 | 1.8 in the kernel |
| Disk | 1.9 | |

So the allocator's setting did matter. For each probe the HTTP client made a channel and its buffers. Each step of the sweep mapped those for 133 probes, and gave them back.
The last three rows and half of the second follow the number of batches, which was about eight a second at each origin.

## What was tried

| Change | Effect |
|---|---|
| The prober naps 10 ms when it runs out of work, so that packets don't wake it (ae1da50) | I expected the most from this, and could not tell it from the noise. On one machine a probe's packets are handled for both ends by their sender, and that is the cost |
| Write the request, and use only the library's parser on the reply (ae1da50) | Page faults and giving back fell from 2.0 s to about 0.3. The parser doesn't join chunks, so eight lines do |
| Ask in HTTP/1.0, which has no chunks | Not built: some proxies refuse it, and a relay may answer from its own web server |
| The protocol lets uploads gather for 10 ms, unless a round's message comes (ae1da50) | Its time in the kernel fell from 0.94 s to 0.55 |
| Batches that aren't full go 0.3 s apart under a steady trickle (e91989f) | With the above, protocol, links and disk went from 11.5 s to 6.9, though the second figure is from an idle machine. The median receipt went from 0.31 s to 0.45 |
| The same by a longer fixed pause | Not built: the last batch of every burst would wait for it. A quiet queue saves up eight turns instead |
| The signature library's AVX-512 code, chosen at run time | A single check went from 45 to 27 µs, one in a batch of 64 from 25 to 18, and one of 512 from 18.5 to 13. It needs a compiler flag, which `cargo install --git` doesn't read |
| One thread for the public port, in place of four | Its 3.4 s became 1.5 (idle), a burst was as fast, and the peak at one origin was 123 MiB against 139. Not kept: in two of five bursts with periods cut to 8 or 10 s a run failed. The one that I read had lost a download made in mid-burst |
| Use one socket for many probes, and poll it by the clock | Not built. The profile puts making, registering and freeing sockets at about 1.7 s, which would not have reached the target |

What is left of a probe is nearly all the kernel's: 25 µs each to connect and to send, and 20 to close, when both ends are on one machine. A probe must make a connection, since `Running` says that the port takes them.

## The result

**The target is still missed** when every relay uploads to all nine. No separate machines could be had, so each authority had two cores of one machine, by
`CORES=2 lab/lab/rehearse.sh target/release/lanternway-lab SCENARIO FOLDER 3`. Those cores are faster than the small machines' were, and no tunnel shares them.
Each row is one run, with the AVX-512 code, and the checker passed all.

| Scenario | Six signatures | CPU for a whole period | Peak memory: authority, cache |
|---|---|---|---|
| `ten-times-steady`, e4447af, idle machine | 0.85 to 1.02 s | 17.7 s, of which probes 9.3 | 222, 148 MiB |
| `ten-times`, 5e51f12, a very busy machine | 1.48 to 2.33 s | 11.7 s, of which probes 7.2 | 249, 157 MiB |
| `ten-times-restart`, 5e51f12, busy | 1.08, 1.44 s | 16.4 s at most | 231, 147 MiB |
| The same at cad35e0, busy, without AVX-512 | 1.28, 1.93 s | 27.1 s at most | 248, 162 MiB |

The restarted authority caught up in 2.3 s. At cad35e0, with only one core, it took 10.5 s, and that run passed too.

## Bursts

`scenarios/upload-burst.toml` at e4447af, in one run on the idle machine, gave 9,170 to 9,780 receipts a second over nine origins. **The target of 12,000 is missed.**

| Guess | What I found |
|---|---|
| One origin is slow because receipts are paced to the port's capacity | True: 2,900 a second at the default, and 6,500 to 7,100 at ten times that. Release 0.2 sent receipts unpaced, and its 10,400 a second were nearly three times the capacity that it was given. The scenario now states one (6dab1c3). Why it is still below 10,400 I did not find; I suspect the origin's share of stamps |
| The lab's relays are the limit, as they spent half of a burst's CPU checking each receipt 64 times | Mostly wrong. Remembering good signatures (5e51f12) left the rate at about 9,400, from about 8,900 in shorter periods |
| Giving pages back at once slows the protocol's thread | Hardly: without it the rate was 9,450 to 9,640, and the peak over nine origins 124 MiB |
| The protocol's one thread is the limit | Likely, and not proved. It works about 0.65 s for a burst of 0.87 s, and nearly half of that is the descriptors' signatures. Checking those on other threads is not built |

Over nine origins an authority peaked at about 84 MiB, in a shortened run on the busy machine. The scenario's peak, which fell from 161 MiB to 140, comes when 4,096 connections
wait at one origin, each with the HTTP library's buffers.

## Small networks

The fault campaign's runs seemed to starve each other more than under release 0.2, so I looked for a timer or a thread that had got dearer. There was none to speak of. The three builds ran side by side on a busy machine.

| An authority's median CPU for a period | Release 0.2 | cad35e0 | 6dab1c3 |
|---|---|---|---|
| `unmeasured-weight`, its first 14 periods | 0.44 s, of which probes 0.21 | 0.46, 0.20 | 0.38, 0.15 |
| 300 relays, periods of 2 s | 0.13 s | 0.14 | 0.13 |

So a quarter of the probes' cost went, but I have not shown that `unmeasured-weight` now keeps every deadline in the campaign. All three builds failed in that comparison, with the machine at four times its cores' load.
