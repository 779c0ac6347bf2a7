# Simulating the herd

## The problem

A figure for the herd needed 32 idle cores and half a minute, and no two runs were alike. So release 0.2's download and queue
were tuned to a handful of loads, and were far worse on others. The three parts that mattered (the client's scheduler, the cache's
queue and the messages between them) were about to be rewritten at once, and each needed something to tune against.

## Two ways to build it

**Join the two pure schedulers with a model.** This was the plan. It needs a second copy of everything between them: the client's
driver, what a server answers to each question, the length of every message, each bad cache and each flood. Every one of those was
about to change, and a copy that lags behind gives confident wrong answers. It also makes both schedulers public. It would have been the
faster of the two, but it wasn't built, so that is a guess.

**Replace only the kernel.** The real download, driver, HTTP and server run on tokio's paused clock, over sockets that are simulated.
This was built (6559de5, f8e6f9b). It cost the product four small openings:

- A transport's datagrams are a trait object, and a server can take its connections and datagrams from a `Carrier`.
- A server's random choices come from one generator, which can be seeded.
- An archive can do without its thread. A paused clock races ahead while another thread works.
- A key agreement is apart from its question. At about 0.14 ms for both ends it would be most of the work, so the simulation skips it, through a feature that the product's own build leaves out.

The light clients, the paths, the bad caches, the floods and the report are the same code as on real sockets. The rewritten client
ran in it with no change to the simulation.

## How well it agrees

These are p99s in seconds, with release 0.2's client and server (6559de5) under the lab of d023858, and seed 1. Each is one run, the real ones on
32 idle cores. The larger loads were shrunk twice. Real waits include the real client's processor time, and simulated ones don't.

| Load | Warm, real | Simulated | Cold, real | Simulated |
|---|---|---|---|---|
| `default` | 0.52 | 0.47 | 2.50 | 2.53 |
| `default`, not shrunk | 0.56 | **0.44** | 2.46 | 2.40 |
| `streams` | 0.76 | 0.71 | 2.94 | 2.85 |
| `silent` | 0.62 | 0.61 | 2.75 | 2.66 |
| `bad-busiest` | 0.61 | 0.62 | 3.58 | **7.04** |
| `shared-addresses` | 0.49 | 0.45 | 2.43 | 2.46 |
| `rush` | 1.06 | 0.90 | 4.61 | 4.61 |
| `third-fails` | 2.46 | 2.37 | 11.1 | 10.6 |
| `second-herd` | 0.92 | 0.92 | 4.29 | 4.54 |
| `deltas-4k` | 0.53 | 0.50 | 1.81 | 1.78 |
| `deltas-20k` | 1.06 | 1.04 | 1.81 | 1.76 |
| `range-calm` | 0.26 | 0.25 | 1.81 | 1.78 |
| `forged-junk` | 1.09 | **0.69** | 8.58 | 8.32 |
| `many-relays` | 1.25 | 1.17 | 7.87 | 7.74 |

So 25 of 28 are within 15%, and the three in bold aren't. The two warm ones are loads on a processor, which the simulation doesn't have: the
generator was 0.034 s late in the first, and junk costs a real cache a key agreement each. I don't know the cause of the third. The
simulation gives the same figures for the same seed, and took 42 s for 200,000 clients on one core of a busy machine, built without link-time optimisation.

## With the new client

The first real runs of the rewritten download seemed to contradict the simulation on four loads. Each had its own cause, and none was the model of TCP, which I had suspected.

| Load | What differed | Cause |
|---|---|---|
| `range-calm` | Warm 0.43 s, against 0.25 simulated | The simulated figure was of an earlier draft. The same commit and seed give 0.42 |
| `third-fails` | 7.2 and 18.7 s, against 2.8 and 7.0 | The seeds differed, and with one of them the lot took the last fallback too. The failing caches are now named (ce86626) |
| `forged-junk` | Warm 0.94 s, against 0.61 | The flood came in a burst every 10 ms, and honest questions slipped in between. Real timers drift apart, and simulated ones never do |
| `stopped` | 82 of 100 never finished, against 3 | The simulation published nothing after the run's last period. Really the next list comes after 60 s, and a client that isn't done starts again. Now 73 (b41302f) |

The last two had hidden real faults of the product. With an even flood the simulated waits rose from 0.6 and 5.3 s to 2.3 and 10.8. That overshot: tasks run only at
whole milliseconds, so the flood always came on the same side of the honest packets, and a full queue admits whoever is first. Each flow now has its own place within the tick (71b4bad), which gave 2.1 and 7.7.

The rig had a fault in both forms, which only showed once clients trusted a server's word on its queue. The nine authorities share one uplink, but each was configured with all of it. So they
promised no wait while the link dropped their replies (c3c4eb9).

`far-and-slow` was much milder than the load that it stands for, on which release 0.2 had taken 13 to 18 s warm, and 6 to 8% of cold clients never finished. I varied it under 0.2's
client, and never looked at the new one's figures. Round trips of 0.6 to 1.5 s, 8% loss, half the lines at 256 kbit/s and lists up to 48 periods old give 11 to 12 s, and about 5% that need over a minute.
Round trips of up to 2 s gave 43 s warm, and twelve times the clients changed little.

After these, the same commit (4cd6ef6) and seed (41870) gave the following, one run each. The larger loads were shrunk twice, and `deltas-80k` four times.

| Load | Warm, real | Simulated | Cold, real | Simulated |
|---|---|---|---|---|
| `default` | 0.51 | 0.50 | 1.38 | 1.30 |
| `streams` | 0.78 | 0.76 | 2.69 | 2.69 |
| `bad-busiest` | 0.64 | 0.64 | 2.98 | 3.01 |
| `forged-junk` | 0.70 | 0.70 | 1.33 | 1.44 |
| `rush` | 1.07 | 1.06 | 4.42 | 4.35 |
| `third-fails` | 2.08 | 2.03 | 8.06 | 7.87 |
| `second-herd` | 0.87 | 0.87 | 3.17 | 3.55 |
| `deltas-80k` | 22.8 | 22.0 | 17.9 | 17.7 |
| `far-and-slow` | 11.9 | **10.1** | 36.9 | 36.9 |
| `stopped` | | | 100 | **50** |

So 17 of 19 are within 15%. The first in bold is just outside, and I don't know why. The second is the second slowest of 100 clients, whose choices follow no seed, and one
that misses the period's end starts again. An earlier server, which the even flood overwhelmed, gave 1.2 and 4.4 s on real sockets against the simulated 2.1 and 7.7. So close to a collapse, trust only the direction.

The whole herd, 2,000,000 clients through 400 caches with no fault, simulates in 7 minutes and 8.5 GB. At f149899, with seed 61001 and a delta of 2.5 kB, it gave 0.48 and 1.57 s.

The unshrunk default takes 36 s on one core. Its profile is flat: the largest part is 9% for copying packets, and most of the rest is the product's own work. The one large cost
was the product's too, a walk over all of a client's links for each datagram.

## The search

A mix is ten traits drawn by lot, and a climb redraws one trait in each of the worst mixes. Twelve mixes and one step, against the first draft of the
new download, found a cold p99 of 13.7 s on nearly idle links. Taking the faults away one at a time showed that a single cache with five signatures
caused it: without that, the figure was 1.7 s. None of the shipped loads has such a cache. The next worst were a rush with a third of datagrams blocked (12.8 s, with a floor
of 3.0), and caches that overstate tiny uplinks while a fifth go silent (8.3 s).

## What went wrong

- **One policed download in fifteen never finished,** and others took twice as long as the kernel's. A timer that was due a nanosecond
  into a tick was filed under that tick, found not yet due, and lost. The slowness was a second fault: my BBR left its probing phase
  after one round trip, and with one or two packets in flight a quarter more rounds to nothing, so the rate could only fall. The kernel stays in that
  phase until the path is full. With both mended, 200 such downloads have a p99 of 15.4 s, and 15.7 s on real sockets. The herd's own loads
  had shown neither fault, as their connections are over within the slow start.
- **Thin uplinks aren't a small herd.** Dividing clients and uplinks by 8 nearly doubled the cold p99, since one snapshot then takes
  a third of a second of a link. A small test should have fewer caches or a shorter list instead.
- **Bad caches that ignored pulls looked like good old ones,** so clients went to a stream and met the old lies. They now serve pulls themselves,
  promise no wait, and send the first flight promptly.

## The load generator

In a rush the generator had been 1 to 2.7 s late, mostly over key agreements that each real client would make on a core of its own.
Reusing one agreement for many clients would have spared the caches their half too, so each question still gets its own, made between
the cut and the top. The real client's processor time for it, and for decoding, is measured in the same process and added to the wait.

With two agreements prepared for each client, `overload` was still 0.21 s late and `deltas-80k` 4.7 s, so it prepares up to seven. What remained was bytes, not clients:
a pulled datagram costs a client far more than a kilobyte of a stream, and one process had all hundred snapshots of `many-relays`. A scenario can now ask for more generators.
That took `many-relays` from 1.25 s late to 0.004, and `deltas-80k`, shrunk four times, from 0.118 to 0.042. The rush shrunk twice is 0.072 s late, and more generators don't help:
its first second fills all 32 cores. On a host with busy neighbours it and two others were void, so shrink those four times.

Floods ran inside the host's process, and eight of 10,000 connections met its limit of 20,000 open files. Each now has a process of its own.

A first guard that had lost `Running` was still imposed on the lab's clients, who then knew no key for it and asked in plain text. They now
pass over it, as a real client does.

## One queue for every cap

Authorities' links are TCP proxies, because they must work across hosts and without a namespace. Clients' links are packets through a
device. The two ways of carrying stay, but each had its own arithmetic for a capped line. Now both, and the simulation, use one queue.

## What slow authorities did to the checker

Since c3c4eb9 an authority in the lab knows its share of the uplink, which in `largest` is 139 kB/s. The lab fetches each document's text through that port, and keeps no body if it doesn't arrive in time.
`largest` then fails promise 4, as "no node was seen to serve" what 14 late clients got. The raw records show that all 40 caches served exactly that file, and that all nine authorities signed its digest.
The report had dropped those records for want of a body. `late-list` and `range-flood-round` have lost their verdicts to a missing body too, probably for the same reason. The lab should take a body from any node. That was [mended later](../bugs/the-lab-could-not-judge-a-saturated-port.md).
