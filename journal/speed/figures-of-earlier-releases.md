# The figures of earlier releases

These are the figures of releases 0.2 to 0.5.1, and from [On bad links](#on-bad-links) onwards those of early builds of 0.6. [Performance](../../docs/performance.md) has the present ones.

The first section compares 0.5.1 with 0.5, the second 0.5 with 0.4, the third 0.4 with 0.3, and [the last](#checks) has the checks of 0.4. All other figures on this page are from release 0.3, unless they name another.

Figures are for 8,000 relays, an hour of Tor's churn in each period, and a period of 60 s, unless they say otherwise. They are from one virtual machine
of 32 cores. Tor is 0.4.9.11 and nginx is 1.22.1. A missed target is in bold.

## What the fixes since 0.5 cost

Release 0.5 and the code of commit `6a0dbce` each ran `lanternway-lab run scenarios/steady.toml --set run.periods=1` three times, in turn, on a virtual machine of 32 cores.
The processes and sockets are real, and proxies add the wide-area round trips. The checker passed every run. Each range covers all three.

| | 0.5 | With the fixes |
|---|---|---|
| From the cut to six signatures | 0.37 to 0.38 s | 0.36 to 0.37 s |
| From the cut until every authority serves the list | 0.70 to 0.71 s | 0.72 to 0.74 s |
| A listed relay's receipt, median | 0.67 to 0.68 s | 0.84 to 0.85 s |
| The same, p99 | 0.80 to 0.85 s | 1.03 to 1.07 s |
| An authority's processor time in a period | 2.7 to 3.1 s | 3.1 to 3.3 s |
| What it sends its peers for uploads | 625 kB | 881 to 882 kB |
| A client's p99 wait, warm; cold | 11 to 13 ms; 86 to 90 ms | 11 to 12 ms; 86 to 94 ms |

## The herd under strain

Commit `e0b8faf` of 0.5 ran in turn with `9fee9f6`, whose cache and downloads are those of 0.4, on real sockets and [simple paths](../../lab/herd.md#simple-paths). The machine was virtual, with 32 AMD EPYC cores.
Waits are p99 seconds for three seeds, in order. The floors on this page count only the bodies of 0.5, sent smallest first on pooled links. [The lab now reports](../../lab/herd.md#the-floor) a floor that also counts headers, padding, lines and guards. The checker passed every run, and no client of 0.5 gave up.
In a *void* run the lab itself was over 0.1 s late, so its waits count for nothing. The journal has [every run](the-line-on-real-sockets.md).

| Load | Clients | As in 0.4 | 0.5 | Floor | Target |
|---|---|---|---|---|---|
| `small-caches --set caches.cpu=0.5` | Warm | 1.28, 0.99, 0.98 | 0.51, 0.51, 0.51 | 0 | 0.52 |
| | Cold | 3.74, 2.46, 1.65 | 1.38, 1.33, 1.20 | 0.1 | 1.4 |
| `small-caches --set caches.cpu=0.25 --shrink 2` | Warm | 8.3, 9.0, 7.7 | **0.58, 0.59, 0.64** | 0 | 0.55 |
| | Cold | 17.4, 17.7, 17.9 | 1.97, 1.98, 2.03 | 0.1 | |
| `third-fails-behind --shrink 4` | Warm | 4.35, 4.74, 4.48 | **3.84, 4.42, 3.90** | 0 | 2 |
| | Cold | 10.4, 10.9, 10.4 | **9.6, 10.5, 9.5** | 5.0, 5.1, 5.0 | 1.6 floors |
| `ten-times-the-clients` | Warm | Void: 27, 28, 26 | 9.1, 9.5, 8.3 | 9.2, 9.2, 8.0 | 1.15 floors |
| `lasting-overload` | Warm | Void: 71%, 72%, 61% give up | 9.1, 9.3, 7.8 | 13.1, 13.1, 11.1 | None gives up |
| `all-caches-restart --shrink 8` | Warm | 23.0 (void), 21.2, 20.2 | **4.29, 4.42, 4.06** | 2.0 | 3.5 |
| | Cold | 32.8 (void), 29.4, 30.2 | 11.3, 9.3, 10.5 | 2.8, 2.7, 2.6 | |

```sh
lanternway-lab run scenarios/herd/small-caches.toml --set caches.cpu=0.5 \
    --set clients.simple_paths=true --seed 444531 --json    # then 444532 and 444533
```

That load and `all-caches-restart` each had the whole machine. The second and third loads ran on 22 cores, while the fourth and fifth ran on the other ten.
The host was busy during the older build's first seed.
With `--shrink 4`, every run of `all-caches-restart` was void, and 0.5 gave 4.4 to 5.2 s warm. In the two loads with failures, caches of 0.5 waited for a core over half the time, so part of those waits may be the machine's.

### On separate machines

This is a tenth of the network: nine authorities and forty caches on two virtual cores each, and 200,000 clients on 32 machines in one /24. [The lab](../../lab/lab.md#separate-hosts) has the commands.
Tunnels on each machine's own cores make a packet dearer than on real hardware, and processors vary by up to a factor of two. The checker passed each run, and the journal has [the causes](the-herd-on-separate-machines.md).

| p99 seconds, for each seed | 0.4 | 0.5, at `ee47a61` | Target |
|---|---|---|---|
| Calm, warm | 0.99, 0.99 | **0.61, 0.61, 0.61** | 0.52 |
| Calm, cold | 1.57, 1.58 | **1.79, 1.94, 1.89** | 1.4 |
| Warm in the third period, once clients have settled on guards | | 0.30, at `5c159dc` | 0.3 |
| `third-fails-behind`: warm; cold | Void: 8.4; 15.2 | **5.6; 11.5** | 2; 8.3 |

## What the fixes of 0.4 cost

An authority with an emptied data folder now [waits for its peers' later answers](../../docs/design.md#lost-authorities) if one of them is down. Receipts are slower just after it returns, since stamps then take one more round trip.
A cache checks each text as it reads it, and spends 1.5 to 1.9 times the CPU on one. Snapshots in plain HTTP cost somewhat more, and a round takes about 0.05 s longer.
In a steady network the median receipt was 1 to 11 ms later. A warm `fetch` was about 12 ms slower in two runs of three. The herd, a cold `fetch` and catching up beside eight peers show no clear change.

Commit `99eb951` has every fix to authorities and agents. It ran in turn with 0.3 too, three times each, on the machine below and with `up` as below, for four periods.
The whole network took 177, 189 and 187 s of CPU, where 0.3 took 149, 145 and 144 s. Rounds took 0.13 to 0.16 s, against 0.08 to 0.12 s. A new relay's median receipt, for which the agent now fetches the list, took 103, 107 and 104 ms, against 105, 101 and 101 ms.
One of each build's 45 uploads failed, for a cause that wasn't recorded.

Release 0.3 (`dd19108`) and commit `2e30707`, which lacks the last fixes of 0.4, ran in turn, three times each. The machine was virtual, with 32 AMD EPYC cores, 125 GiB and ext4, and ran nothing else.
Its host had other tenants. The cores waited for it for 2.3 to 4.4 s in all during a run of 0.3, and for 6.8, 4.7 and 50 s during those of `2e30707`, so small differences may be the host's.
Three figures in a cell are those of the three runs, in order. Ranges cover every sample.

| | Samples of each | Release 0.3 | `2e30707` |
|---|---|---|---|
| The default herd: warm p99, with a seed for each pair of runs | 3 | **0.508, 0.512, 0.520 s** | **0.508, 0.512, 0.528 s** |
| Its cold p99 | 3 | 1.22, 1.34, 1.54 s | 1.26, 1.34, 1.49 s |
| Its generator's lateness, p99 | 3 | 0.003 s | 0.003 to 0.007 s |
| From the cut to the document, in period 1 | 3 | 0.38 to 0.41 s | 0.45 to 0.51 s |
| In periods 2 to 4 | 9 | 0.09 to 0.12 s | 0.13 to 0.17 s |
| In period 5, with one authority down and others being emptied | 3 | 0.43 to 0.45 s | 0.45 to 0.49 s |
| A new relay's receipt in a steady network: the runs' medians, and all | 45 | 103, 103, 99 ms; 71 to 113 ms | 104, 104, 110 ms; 96 to 121 ms |
| The same just after a document is published | 45 | 100, 107, 99 ms; 79 to 124 ms | 109, 104, 112 ms; 95 to 159 ms |
| The same just after an authority was emptied | 45 | 103, 107, 99 ms; 72 to 116 ms | 122, 117, 127 ms; 101 to 169 ms |
| The same with 32 relays uploading at a time: the runs' p99 | Over 6,900 | 380, 375, 377 ms | 384, 383, 387 ms |
| A warm `fetch`: the runs' medians, and all | 45 | 47, 51, 45 ms; 36 to 62 ms | 46, 63, 56 ms; 40 to 70 ms |
| A cold `fetch`, likewise | 15 | 97, 98, 98 ms; 91 to 103 ms | 95, 99, 99 ms; 91 to 107 ms |
| An emptied authority serves again, with all nine up | 9 | 0.75 to 1.00 s | 0.75 to 0.93 s |
| With all nine up, and about 2,300 unlisted uploads to fetch | 9 | 1.02 to 1.21 s | 1.08 to 1.24 s |
| With one of the others down | 6 | 0.96 to 1.41 s | 10.53 to 10.59 s |
| A cache's CPU for a snapshot of 460 kB, in plain HTTP | 3 | 198, 221, 217 µs | 214, 261, 272 µs |
| For that snapshot by datagram | 3 | 1.4, 1.6, 1.6 ms | 1.4, 1.6, 1.7 ms |
| For a whole text of 1.9 MB, in plain HTTP | 3 | 1.9, 2.0, 2.0 ms | 3.0, 3.4, 3.7 ms |

```sh
cargo build --release --locked -p lanternway -p lanternway-lab
cargo build --release --locked -p lanternway-server --example origin --example pullers
export PATH=$PWD/target/release:$PATH
lanternway-lab run scenarios/herd/default.toml --seed 58310 --shrink 2 --json   # then 58311 and 58312
lanternway up --dir net --period 20s --relays 8000 &     # prints each document's time after the cut
time lanternway fetch --network net/network.toml --state client1 --json
time lanternway relay --network net/network.toml --dir relay1 --listen 127.0.0.1:0 --once --json
```

The rows between the herd's and the cache's are from `up`, on loopback, where a round trip costs far less than between real authorities, and no link fills. Five clients fetch one after another, from a second after the top of periods 1 to 4, and are cold the first time.
From period 2, five new relays upload one after another as soon as the document is published, and five more follow the clients. Both times are those of the whole process.

Then one authority at a time is killed, has its `data_dir` deleted, and is started by its `command` in `net/nodes.json`. Its time runs from that start until `GET /v1/document` gives 200.
That is done to three, and five new relays upload one after another as soon as each serves. After the ninth is killed, it is done to two more.

The unlisted uploads are made in a second network, with `--period 60s`. From a second after its first document, new relays upload 32 at a time for 21 s, naming each authority in turn with `--authority`.
That gave 2,300 to 2,321 receipts a run. Three authorities are then emptied, one at a time, before the next document.

The cache is that of `Rig` in `bench/one_cache.py`, on one core and with `UNPACED_KB_S` as its capacity. One client asks it for `/v1/update/0` for 4 s, and then for `/v1/document`, with a new connection each time.
`target/release/examples/pullers ADDRESS datagram 100 3` then pulls the snapshot. Each figure is the cache's user and system time, divided by the copies served.

## The herd

`lanternway-lab run scenarios/herd/NAME.toml --seed N --shrink K` uses real sockets and shaped links. [Measuring the herd](../../lab/herd.md) has the method.
The default load is a tenth of the network: 200,000 clients ask 40 caches within 5 s, with round trips of 30 to 250 ms. Of them, 98% are *warm* and need a delta,
and 2% are *cold* and need the snapshot, of about 475 kB. `K` divides both the clients and the caches' uplinks. Waits are p99, in seconds.
Each load ran in turn with release 0.2, on seeds from 58310.

![The share of the default herd that is still waiting, in releases 0.2 and 0.3](waits.svg)

These have three seeds, with `K` = 2. Their deltas were 2.0, 2.3 and 2.5 kB, and the waits follow that size.

| Load | Warm, 0.2 | Warm, 0.3 | Cold, 0.2 | Cold, 0.3 | Target |
|---|---|---|---|---|---|
| `default` | 0.53, 0.52, 0.54 | **0.51, 0.51, 0.52** | 2.43, 2.53, 2.59 | 1.28, 1.34, 1.57 | 0.5, 1.6 |
| `silent`: the busiest 5% of caches | 0.64, 0.62, 0.64 | 0.60, 0.60, 0.62 | 2.62, 2.66, 2.75 | 1.46, 1.54, 1.81 | 0.65, 2.3 |
| `bad-busiest`: a tenth of the caches lie | 0.64, 0.69, 0.71 | 0.62, 0.70, 0.69 | 3.81, 4.29, 4.29 | **2.14, 2.27, 2.40** | 0.8, 1.9 |
| `streams`: no datagrams | 0.76, 0.76, 0.77 | **0.77, 0.78, 0.78** | 2.85, 2.91, 3.10 | **2.85, 2.85, 3.17** | 0.75, 2.6 |

A distant client whose first cache refuses it needs a second round trip, which sets the warm p99. Cold clients wait for links that the wave fills for over 5 s.

The rest have one seed. A target marked * is 1.1 times the wait that the bytes alone would cause, plus 1 s warm or 1.8 s cold. A run counts for nothing
if its load generator is over 0.1 s late, which leaves two gaps.

| Load | K | Delta, kB | 0.2: warm, cold | 0.3: warm, cold | Target |
|---|---|---|---|---|---|
| `default`, with its generator 0.099 s late | 1 | 2.9 | | **0.74, 2.00** | 0.5, 1.6 |
| `deltas-4k`, on links under half full | 1 | 4.9 | 0.56, 1.81 | 0.42, 0.83 | 0.55, 1.1 |
| `deltas-20k`, likewise | 1 | 21 | 1.06, 1.81 | 0.52, 0.83 | 0.55, 1.1 |
| `many-relays`: 80,000, and a snapshot of 4.7 MB | 1 | 15 | | 0.58, 1.82 | 0.8, 3 |
| `range-calm` | 1 | 1.9 | 0.26, 1.81 | 0.26, 0.85 | |
| `range-flood`: one range floods every port | 1 | 1.9 | 0.26, 16.9 | 0.26, 0.85 | A quarter over calm |
| `forged-junk` | 1 | 1.9 | 1.14, 8.58 | 0.70, 1.44 | 0.75, 2.6 |
| `shared-addresses`: half behind ten addresses | 2 | 2.9 | 0.54, 3.10 | 0.53, 2.24 | 0.75, 2.6 |
| `rush` | 4 | 5.0 | 1.12, 4.99 | 0.83, **4.54** | 1.0, 4.3 * |
| `third-fails`: a third of the caches, and most fallbacks | 2 | 5.0 | 2.46, 7.23 | **1.94, 6.59** | 1.0, 5.8 * |
| `second-herd`, while caches restart | 2 | 2.2 | 0.92, 4.61 | 0.88, **4.22** | 1.0, 3.2 * |
| `deltas-80k` | 4 | 72 | 17.7, 16.6 | **20.0**, 16.9 | 18.3, 20.7 * |
| `far-and-slow` | 1 | 2.0 | 12.5, 42.5 | **12.4, 39.4** | 9, 26 |
| `largest`: twelve times the clients | 1 | 1.9 | 3.81, 54.3 | **5.38, 63** | As 0.2 |
| `overload`: four times what the links carry | 4 | 2.0 | 6.08, 21.2 | 3.07, 23.0 | |

In `overstated`, caches claim twice their links. Simulated with `K` = 2 on simple paths and seeds 11 to 13, 0.5 gives 0.66 to 0.68 s warm, and **3.2**, 2.4 and 2.5 s cold, against targets of 0.7 and 3.

| Load | 0.2 | 0.3 | Target |
|---|---|---|---|
| `overload`: goodput, as a share of its peak | 86% | **87%** | 90% |
| `policed`: 256 kbit/s with no queue | 9 of 200 never finish | **1.44** times curl's 15.6 s, and 1.04 times its bytes | 1.3, 1.2 |
| `stopped`: 128 kbit/s, stopped every 20 s | None of 100 finishes | All do; the median takes 38 s, and the last 112 s | All |

The machine's host was busy during release 0.3's `policed`, `stopped` and `far-and-slow`.

Release 0.3 has not run on separate machines. With release 0.2, 2,000,000 clients and 400 caches on 370 machines gave 0.29 to 0.55 s warm, and 2.3 to 3.1 s cold, in calm periods.
That herd, simulated with release 0.3, gives 0.48 and 1.57 s. The simulation was within 15% of real sockets for 17 of 19 waits.
Replies of Tor's sizes would take 6.8 and 24 s on the default load's links, by their bytes alone.

## The grown network

`scenarios/herd/grown.toml` has 50,000 relays, and clients that are mostly phones that slept. These are three seeds on real sockets, at `ee47a61`, with `--set 'clients.holds="map"'`.

| p99 | Warm | Target | Cold | Target |
|---|---|---|---|---|
| An ordinary hour | **1.41 to 1.44 s** | 1.2 | **3.4 to 3.5 s** | 3 |
| Three times as many clients, while 30% of the caches fail | 1.7 to 2.5 s | 2.5 | 3.5 to 3.8 s | 5 |

One simulated seed gave **2.9 and 6.3 s** in the second row. Each circuit also carries 1.7 kB of [key proofs](../../docs/key-proofs.md). [The journal](the-grown-network-with-maps.md) has the floors.

With whole lists, at `2aa7ca0`, the ordinary hour took **2.0 to 2.1 s** warm and 16.6 s cold, against targets of 2 and 17. The herd took **10.2**, 8.2 and 7.0 s warm, and **38 to 42 s** cold, against 8.5 and 28.

In [one simulated run](long-lags-are-near-their-entropy.md) each, an hour in which a fifth of the relays leave is like any other. One in which a quarter change keys takes **11.5 s** warm and **26.9 s** cold with whole lists, and costs map clients nothing.

## Making the list

In `scenarios/ten-times-steady.toml` every relay uploads to all nine authorities, which are 40 to 280 ms apart. For *two cores*, each authority has that many
to itself: `CORES=2 lab/lab/rehearse.sh target/release/lanternway-lab SCENARIO FOLDER 3`. Release 0.2's two cores were separate, slower machines. Release 0.3's figures are from one run each.

| | Release 0.2 | Release 0.3 | Target |
|---|---|---|---|
| 80,000 relays, two cores: cut to six signatures | 10.8 to 18.7 s | 0.85 to 1.02 s | 2 s |
| `ten-times`: the same with one authority down and a liar that cost no view, on a busy machine | | 1.5 to 2.3 s | 5 s |
| No fault, and all sharing 32 cores | 4.4 to 7.1 s | 0.76 s | 1.5 s |
| An authority's peak memory, on two cores | 589 MiB | 222 to 249 MiB | 300 MiB |
| An authority's CPU for a period, of which probes take 9.3 s | 36 s | **17.7 s** | 15 s |
| `ten-times-restart`: catching up after a restart | | 2.3 s | |
| 8,000 relays, 32 cores: cut to six signatures | 2.1 to 3.0 s | 0.37 s | 0.6 s |
| An authority's peak memory there | 131 MiB | 45 MiB | 100 MiB |

| Median seconds | Vote | Check | Merge | Digest | Encode | Adopt | Store |
|---|---|---|---|---|---|---|---|
| 8,000 relays, 32 cores | 0.03 | 0.01 | 0.01 | 0.01 | 0.01 | 0.02 | 0.04 |
| 80,000, two cores | 0.21 | 0.09 | 0.15 | 0.07 | 0.16 | 0.14 | 0.46 |

Every step grows in proportion to the list. Admission stops at about 96,000 such relays, where each takes 10 to 31% longer than at 80,000:
`cargo run --release -p lanternway-lab --example steps -- 96000`.

| `scenarios/upload-burst.toml`, one run | Result | Target |
|---|---|---|
| Durable receipts a second over nine origins | **9,170 to 9,780** | 12,000 |
| At one origin with 1 Gbit/s. The default capacity allows 2,900, and release 0.2 gave 10,400 | 6,700 to 7,000 | |
| An authority's peak memory, with 4,096 connections waiting | **140 MiB** | 100 MiB |

## Thin links

These are of release 0.5, from `lanternway-lab run scenarios/NAME.toml` with three runs on four cores. Five authorities' peer links are throttled, by proxies that lose no packets.
*Before* is one run without [the pacing](../../docs/design.md#full-links). [The journal](../bugs/a-burst-on-thin-links-never-ended.md) works out the floors, and has the runs on starved processors, which are worse.

| | Before | Now | Floor | Target |
|---|---|---|---|---|
| `throttled-with-a-burst`, seeds 9211 to 9213: at 0.5 Mbit/s, all of 800 uploads have receipts | 252 s | 22 to 25 s | 8 s | 60 s |
| The median receipt in the next period | 155 s | 1.1 to 1.3 s | | 2 s |
| The first three periods of `throttled-to-a-trickle`, seeds 9221 to 9223: at 100 kbit/s, from the cut until all nine serve the list | Missed | 6.5 to 9.0 s | | 15 s |
| The same in the first round, whose votes are twice as long | Missed | 12.4 to 12.5 s | 7 s for the votes | 15 s |
| Its fourth period, at 250 kbit/s | Missed | 3.5 to 3.7 s | | 15 s |

At 100 kbit/s the links carry only about 4 of the 7.5 uploads that come each second, so receipts take minutes. In `throttled-unevenly` the two authorities at 0.3 Mbit/s [serve within 12.1 s](../bugs/copies-kept-thin-links-behind.md#result).
In `slow-disks`, four authorities' syncs take 1.5 s and every relay uploads around each cut. The list is on time unless the processors are starved too, and the median receipt [takes about 28 s](../bugs/receipts-waited-for-later-syncs.md#result).

## Bytes

These include nine signatures and no padding. The lab's are from
`cargo run --release -p lanternway-lab --example columns`, and those of real consensuses from `lanternway-lab tor-sizes FILES`.

| | Lanternway | Tor |
|---|---|---|
| Snapshot of the lab's 8,000 relays and 400 caches; their mean delta | 494,124; 2,197 B | |
| The same for the annex, which clients skip | 241,572; 916 B | |
| A relay in a snapshot, in 15 consensuses from 2019 to 2026 | 53.1 to 54.6 B | |
| The same with the policies and families of 2019 | 55.5 B | 312 B |
| Three hourly deltas of 24 August 2025 | 2,942, 3,818, 2,802 B | 8,520, 9,548, 8,092 B |
| Two of 26 August 2021 | 3,946, 4,090 B | 32,052, 30,988 B |

The fields differ. Tor's diff (`diff -e`, xz) has nicknames and longer identities. Ours has new onion keys, which Tor's clients fetch on top.

With scanners that have 10% noise, two liars or absent voters make a delta at most 1.11 times as long, or 1.20 if the scanners also lag. Listed weights are then within
6.3% of the true ones on average, and 3.2% when all is calm: `cargo test -p lanternway-testnet --test quiet_votes -- --nocapture`.

## The random value

These compare the commits before and after it, in three runs each on 32 idle cores. [The journal](../design/the-shared-random-value.md) has the commands.

| | Without | With |
|---|---|---|
| A vote, with the log's key too | | 551 B more |
| A list's delta; a map's | 2,215; 1,456 B | 2,269; 1,478 B |
| An annex's delta at 12 relays, which clients skip | 62 B | 1,050 B |
| From the cut to publication, on loopback at 1,000 relays | 40 to 44 ms | 50 to 55 ms |
| The simulated herd's p99, warm; cold | 0.71; 2.08 s | 0.71; 2.21 s |
| The same with maps | 0.56; 0.97 s | 0.56; 0.96 s |

## What one party gets

Each row is one run of a scenario in `scenarios/admission/`, under [the production rules](../../docs/admission.md#parameters).
Bytes in a delta are those beyond the entries' own allowances.

| Scenario | The party | It gets | Bound |
|---|---|---|---|
| `bought-weight` | 1,536 exits on three /64s, with no scanner | No `Guard`; under 5% of a position for 168 periods, and 13.9% later | 5%, then 15% |
| `unmeasured-weight` | The same, where scanners run | No `Guard`; 0.39% | |
| `bought-bytes` | 512 relays on a /64 that change key and policy each period | 1,376 B of a delta; 36 kB of a snapshot | 4; 64 kB |
| | 2,048 such on a /32 | 4,776 B; 64 kB | 16; 128 kB |
| `bought-capacity` | 128 caches on a /24; 256 on a /16 | 2.71%; 8.56% of clients | 3%; 10% |
| | 2,048 caches that serve nothing | None, unless they start out listed as old: then up to 99.75% until they fail a test download | |
| `full-list` | 250,000 keys with 1 kB policies in a /32 | 199 entries; 54 kB | 128 kB |
| `squatters` | 512 relays that claim another's addresses | None of those addresses | None |
| `honest-operators` | 300 new relays in a /24 | All listed by period 24 | 24 periods |

No relay in those 15 consensuses is refused by these rules.

## A cache and a client

Each is on one core unless it says otherwise, in three runs. The rows for 0.5 are of commit `217d314`, which ran in turn with `83474f8`, where the cache is that of 0.4.

| | Lanternway | To compare |
|---|---|---|
| 0.5: CPU for a sealed delta by datagram, at 2,000 a second (`bench/one_cache.py cpu`) | **89 to 101 µs** | Target: 80. Before: 167 to 199. By stream: 124 to 144 |
| 0.5: CPU for a snapshot by datagram | **2.0 ms** | Target: 0.8. Before: 2.3 to 2.8. By stream: 2.3 to 2.5 |
| 0.5: the most sealed deltas a second, if the link is no limit (`bench/one_cache.py cores`) | 15,300 to 16,300, at 62 to 66 µs | Before: 4,800 to 4,900, at 140 to 144 µs |
| 0.5: the same on four cores | 57,500 to 66,800 | Before: 4,700 to 4,900 |
| Thousands of plain 2 kB deltas a second, on a new connection each (`bench/one_cache.py rate`) | 22 to 25 | nginx: 22 to 24 |
| The same for snapshots | 7.5 to 10.4 | nginx: 9.6 to 11.5 |
| A client's CPU from bytes to a verified list, cold (`bench/arti`) | 6.7 to 7.7 ms | Arti, without signature checks: 104 to 116 ms |
| The same, warm | 3.3 to 3.5 ms | 52 to 56 ms |

`bench/one_client.py` measures a whole client. These are of commit `11bb448` at 50,000 relays, in three runs of ten periods. Those of release 0.4 are from earlier runs.

| | Peak MiB with a list | With a map | With 0.4 | CPU with a list, ms | With a map | With 0.4 |
|---|---|---|---|---|---|---|
| A cold `fetch` | **26** | **17** | 43 | 117 to 125 | 86 to 107 | 120 to 149 |
| A warm `fetch` | **24 to 25** | **19** | 60 | 102 to 103 | 67 to 75 | 180 to 204 |
| `follow --out` | **27** | **21** | 121 | | | |
| The embedding example, on four threads | **32 to 34** | **18 to 19** | 94 to 104 | | | |

The target is 20 MiB, and 10 with the map. The command's code is 13 MiB of each figure, and the example's 7. A client of whole lists needs 5 MiB more where relays prove their keys. [The journal](a-packed-map.md) has the floor.
At 8,000 relays a client writes 54 kB a period, against a target of 100. With ext4's own writes that is **178 kB**, where it was 2,062.

## A week of documents

`bench/archive.py` gives a cache one core, 80,000 relays and 168 documents. Times are seconds of CPU. Release 0.5 had three runs, and 0.4 had one on a busy machine.
A † marks figures from before [a change](a-new-weight-copies-nothing.md) that took 30 to 45% off the building of deltas, when that was timed by itself.

| | 0.4 | 0.5 | Target |
|---|---|---|---|
| The deltas to a new document, for lags up to 48 | 15 | **3.2 to 3.4** † | 3 |
| All of them | 49 | **12.3 to 13.1** † | 10 |
| The same when a quarter of the relays change keys; when a fifth leave | 42; 47 | 12.5 to 12.7; 12.9 to 13.7 † | |
| A new cache serves | 12.5 | **3.0 to 3.2** | 3 |
| It has its whole history, and in 0.5 every delta too | 137 | **35 to 36** | 30 |
| Its history where relays prove their keys, in one run with `--maps` | | 46 | |
| A restarted cache serves; has every delta | 1.7; 41 | 1.6; 17 to 18 † | |
| Disk, in MB | 1,187 | 103 | 150 |
| Peak memory with every delta, in MiB; after both bad hours | 221; 332 | 274; 367 to 384 † | 1 GB |

[The journal](every-delta-ahead.md) has the rooflines. In [a simulation](a-few-caches-drew-only-silent-sources.md), the last of 2,000 caches has a list of 50,000 relays
1.9 s after the authorities send it, or 3.9 s if 30% of them and three authorities are silent. The target is 5 s from the sixth signature. When a quarter of the relays change keys, it takes **7.2 s**.

## Checks

These are of release 0.4, at the commit named, and side by side on one busy machine of 32 cores.

| Check | Run | Result |
|---|---|---|
| [Histories](../../checker/README.md) | `checker/everything.sh`, seed 70107, at `7821ffe`: 61 runs, 517 periods due, 153,157 receipts and 154,014 refreshes | No second list, broken receipt or wrong bytes. **Two runs fail,** since the checker [misjudges the wait after a lost disk](../bugs/the-checker-misjudges-a-late-vote-after-a-loss.md) |
| From outside | `pytest checker/outside`, twice, at `7821ffe` | All 52 passed once. **In the other run, a client [kept a stand-in](../bugs/a-stand-in-outlasted-its-guards-return.md) after its guard was `Valid` again.** Nine that need other builds were skipped, and CI runs those of upgrades |
| A tenth of the stand-in | `lanternway-lab run scenarios/stand-in-tenth.toml --seed 71075 --shrink 2`, on 20 cores, at `99eb951` | The checker passes it. **In the period whose list came late, the load generator fell a minute behind, and almost none of its clients finished,** so that period's waits count for nothing |
| Histories of herds | `lanternway-lab run` on `largest`, `late-list` and `range-flood-round` at full size, once each on 32 idle cores, before `4b1a3f6` | Each gets its verdicts, and none fails. In `late-list` the rig itself was late, so its waits count for nothing |
| [Simulator](../../lab/simulator.md) | `lanternway-sim --first 410700 --seeds 20`: 5,480 periods and 10,739 receipts; the placements, from seed 12600: 16,660 periods; at `99eb951` | No failure. 15 periods were late for a lost authority, and 2 for a reboot at the cut |
| [Search for lies](../../lab/simulator.md#the-search) | `lanternway-sim search --first 710700 --time 10m`, at `99eb951`: 3,490 scripts | No failure |
| Search over many periods | The test `periods`, on 30 seeds from 71,000 in each of its six millions, at `47e5870` | **One seed [undoes a final document](../bugs/two-thieves-and-an-old-disk-undo-a-final-document.md),** with two liars, two thieves and an old disk |
| Lying servers | The client's test `mixed`, with `LANTERNWAY_SEEDS=7100..7400`, at `47e5870` | No failure |
| Mutants | `prove.py mutants`, at `d4dbc39`: 65 broken rules | **The simulator [misses three](../bugs/three-more-mutants-outlive-the-simulator.md),** which tests of single rules catch. It [catches those three](../bugs/why-three-mutants-survived.md) at `6535fa5` |
| [Model](../../lab/simulator.md#the-model-check) | `lanternway-model --large`: 24 configurations, of up to 25.6 million states | Safe, and each of 43 broken rules fails. **A 25th, the hand-over at nine seats, didn't finish in 100 GB** |
| [Fuzzing](../../fuzz/README.md), in release 0.3 | 19 targets for two minutes each, from 4,414 runs to 32 million | No finding |

## On bad links

These are multiples of a plain request with BBR, as the median, p90 and worst of 192 simulated links (`lanternway-lab links scenarios/herd/bad-links.toml --simulate --draw 52 --seed N`, seeds 7 to 9, without the link of 11 s).
The targets are 1.15 for time and 1.1 for bytes. [The journal](sockets-and-the-simulator.md) has the herds on real sockets.

| Links | Cold time | Cold bytes | Warm time | Warm bytes |
|---|---|---|---|---|
| All | 1.02, 1.77, 4.6 | 1.05, 1.56, 3.6 | 0.52, 1.60, 11 | 0.98, 3.5, 10 |
| The 153 that neither cut flows nor drop long datagrams | 0.99, 1.12, 2.4 | 1.03, 1.29, 1.8 | 0.47, 1.11, 3.2 | 0.98, 2.0, 10 |

## At size

[The journal](the-whole-network.md) has every run. No wait has been measured above a tenth of the grown network.

**2,000 real caches** with 300 relays ran on 32 idle cores (`bench/many_caches.py --period 24`, three runs, no link-time optimisation). When all start empty, 99% serve in 6.3 to 7.2 s (target 15), and authorities send 0.037 snapshots for each (target 0.05).
A restart takes 4.2 to 4.9 s, and a calm list reaches 99% within 1.6 s of its cut. Simulated at 50,000 relays with thirteen lists, an empty start takes 14.5 s (`cargo run --example empty_caches -- 2000 13 0 4`, one run).

**A simulated tenth** gives the fallbacks their true load (`lanternway-lab simulate scenarios/whole/herd.toml --shrink 6 --set run.caches=200 --set run.fallbacks=4 --set clients.count=300000`, one run of 262f3030).
With whole lists and 30% of the caches failing, p99 is 5.8 s warm (target 8, floor 2.2) and **33 s cold** (target 28, floor 17.7).

## In a phone

These are medians of six runs of `bench/phone.py`, with a C host on two cores of an AMD EPYC under Linux, 50,000 relays and the profile `app`. [The journal](fitting-in-a-phone.md) has the floors.

| | A map | A whole list | Targets |
|---|---|---|---|
| CPU from opening to a first path, with a stored list | **32 ms** | **52 ms** | 30 ms |
| The same through a delta; a snapshot | 66; 118 ms | 114; 151 ms | |
| Peak memory through a delta; a snapshot | **10.6; 10.3 MiB** | 16.5; 18.9 MiB | 10 and 20 MiB |
| The same without code | 4.8; 4.5 MiB | 10.6; 13.2 MiB | |

The stripped library has 4.99 MB without UniFFI (target 5). At hourly periods and 1,000 relays, an idle client woke four times in six minutes.

## Operators' tools

These are from development builds on a shared machine.

| What | Figure | Method |
|---|---|---|
| Relays shaped to 1, 5 and 20 Mbit/s, which claim 100,000, 1,000 and 50 kB/s | Weights of 119, 596 and 2,380 | `bench/scanner.py`, one run with no added delay |
| A scanner's first pass over 50,000 relays, of which 5% are silent | 22.7 hours, on a line that carries eight relays at once | [Simulated](../design/the-bandwidth-scanner.md) |
| Memory for 50 relays beside 8,000, with key proofs | 42 and 45 MiB in one agent; 598 and 613 MiB in fifty | `bench/many_relays.py 50 --repeats 2` |
| A cap of 1 GB, which allows about 100 MB at once, with a kill every 2.5 s | It closed with 101.5 MB counted and 93.9 MB received | `bench/monthly_cap.py` |
