# Connections starved the line

The cache now [rests only while its link is unused](../bugs/public-port/a-cancelled-rest-kept-the-door-shut.md#a-full-link-caused-rests-too), so 26% give up where this entry has 15%.

Figures are **simulated**, on seed 1, unless said. Where a load is shrunk, the kernel's buffers were divided alike. [The trials' patch](crowds/connections.patch) has the last form of each option as a switch.
**The runs [on real sockets](#on-real-sockets) did not confirm the cure.**

## The problem

In `lasting-overload` with `cpu = 0.06`, 88% of clients gave up after their 10 s. Given a minute, 90% did, at a quarter of the size. Connections took four fifths of the caches' time.

A client whose datagram lies unread opens a stream. The kernel completes the handshake, so after two of those the client believes that datagrams are blocked, and opens more.
The cache accepted 32 connections after each step of its loop. Their time counted as the turns' own, and their refusals went first. So the line stood still, broke its promises, and its clients opened streams too.

## The design

When 16 connections in a row were already waiting, the cache stops accepting for as long as its short replies need. That rest is at most seven times as long as the row took, so connections keep an eighth of the time.
The others wait in the kernel, where they cost nothing more. A flood's replies are in a side line, so they cause no rest. Clients are unchanged.

## What was tried

These are at a quarter of the size, with 11,250 clients that try for a minute.

| Rule | Give up | Connections |
|---|---|---|
| None | 10,172 | 69,600 |
| One, or two, connections for each full batch of datagrams | 797; 1,031 | 32,300; 37,700 |
| Two, and turns get at least half of the time | 983 | 37,300 |
| One, and one for each slice while a turn is due | 803 | 32,300 |
| A rest that grows with the line of datagrams, up to seven rows | 1,108 | 29,700 |
| That, and clients knock beside each stream and after a refusal | 0, with a p99 of 51 s | 33,200 |
| A rest for all short replies, up to seven rows, with a backlog that resets when full | 31 | 8,300 |
| That, and those knocks | 836 | 8,800 |
| **That rest, with a backlog that drops, as Linux's does** | 0, with a p99 of 21 s | 5,800 |
| Up to three rows | 0, with a p99 of 22 s | 5,900 |

Only the last four rows had the listener's backlog divided too, so they aren't wholly comparable with the others. With that backlog and no rule, 10,127 give up.

- **Three rows** looked as good here, and I chose that first. At the whole size it left a collapse of streams: 28% gave up in 10 s, and 547 clients in a minute.
- **A limit after each full slice** did nothing. I had guessed that slices were full. They were tiny, because the link's credit is kept for only 10 ms, and a row of connections takes far longer.
- **Limits that end when the datagrams run dry** leave a second collapse, of streams alone.
- **Ignoring knocks** while the line is long made more clients give up, since a knock is how a client that met silence gets in.
- **Fewer knocks, less padding, a later stream, and asking failed guards again** each gained little or nothing beside the rest.
- **At most two open streams** for a client gained most of the client's rules. Two stalled guards would then hold a client without datagrams for 10 s, so it wasn't kept.

The simulation reset a connection that found the backlog full. Clients then gave their guards up and queued at the authorities. It now drops the packet.

## What it gains and costs

| Warm p99 | Before | After |
|---|---|---|
| `lasting-overload` with `cpu = 0.06`, whole: those who give up | 88% | 15% |
| The same if they try for a minute, on three seeds | Not run | None give up; 18 to 19 s |
| Mix 3100, an eighth, seed 2 (three rows) | 11.5 s | 6.3 s |
| `streams` with `cpu = 0.25`, an eighth (three rows) | 16.3 s | 7.0 s |
| `late-list-on-slow-caches`, until 99% have the list | 7.2 s | 5.5 s |

Mixes 3103 and 3104 have few connections or no limit on the processor, and didn't gain. Nor did warm waits move in `default`, `streams`, `overstated`, `all-caches-restart`, `third-fails-behind`, `ten-times-by-stream`, `junk-datagrams` or `range-flood`.

**The roofline.** Without any limit on the processor this load takes 9.5 s of a core, since each client draws over four offers. Its caches have 7.9 s before the last client gives up. So about a sixth must, unless clients look around less.

**What remains.** With `cpu = 0.04`, the load is over three times what the caches can do, and 6% have no list after a minute. Fifteen rows don't help. Those clients have given up datagrams, and their streams draw two key agreements for each client.

## On real sockets

The load ran at half its size, so each cache had 3% of a core. All processes shared four cores. Seeds were 7101 to 7103, and the old build is a07eff9a.

| Clients; each link, kB/s | Give up, before | After | Caches sent, MB | The generator's lateness at p99 |
|---|---|---|---|---|
| 6,000 and 10,000; 12,500 | None | None | | 4 ms |
| 13,500; 12,500 | None, three times | None, none, **1.2%** | | Up to 16 ms |
| 17,000; 12,500 | 18%, 10%, 3% | **22%, 20%, 29%** | 31 to 34, then 44 to 49 | Up to 0.2 s |
| 22,500; 12,500 | 90%, 84% | 86%, 85% | 47 to 54, then 52 to 59 | Up to 0.7 s |
| 22,500; 625, as the load has it | 95% | 90% | 24, then 35 | Up to 0.9 s |

In the last three rows the machine itself was overloaded. With the rule, caches sent more, took 35 MiB in place of 77 to 95, and mostly left less to the authorities. But at 17,000 more clients gave up.
My guess is that quick refusals had sent them sooner to the authorities, whose processors have no limit here. At 13,500 the load is on the edge, and one run tipped over. The rule acts only once connections pile up, so I doubt that it caused that, but haven't shown it.

The simulation lacks two things. A cache with so small a share runs for 4 ms and is stopped for 130, which brings distant clients to their 330 ms. And it keeps only 10 ms of its link's credit across each pause.
[Keeping 40 ms](crowds/pauses.patch) took the last row to 74%, in one run. That wasn't kept, since such bursts may overflow a real link's queue, and other loads weren't run with it.

## With cores to spare

I meant to take the rule out after those runs, and first ran the whole load with `cpu = 0.06` on more cores. It stayed. The figures are the shares that gave up, on seeds from 661201 and from 913401.

| | a07eff9a | With the rule |
|---|---|---|
| On twelve cores | 92%, 92%, both void | 25%, 37% |
| The same with 34,000 clients and fast links | 14%, 13% | **26%**, 10% |
| On 32 idle cores, as released, [with no rest behind a full link](../bugs/public-port/a-cancelled-rest-kept-the-door-shut.md) | 86% (void), 88%, 86% | 48%, 46%, 32% |

In turn with the last row, `range-flood` took 0.26 s warm on both builds, and `bad-busiest --shrink 2` took 0.65 to 0.77 s before and 0.64 to 0.78 s after.
