# An overload and a late list on separate machines

## The questions, written before machines were borrowed

1. Does goodput stay flat in an overload of the whole network, once the kernel's work is real and all 2,000,000 clients share nine authorities? One machine holds a fortieth of that load, with authorities that only it uses.
2. Does a late list reach 99% of clients within 3 s, at 8,000 and at 50,000 relays? The simulation has said so before, while [real hosts took 7.6 s](where-the-time-goes.md).
3. Before either: does the old code collapse on such hosts at all, and how many clients can a host carry without running late? A flat line says nothing if the rig can't show a collapse, and the last run at full size was void. A twentieth of the network, with the same load on each host, is the least that answers this.

## The twentieth

Both runs had the code from before this work, on 23 hosts, and took 17 core-hours. Each host of caches had four, and each host of clients had 14,300 on eight cores.

- **The overload was void, and no collapse.** With four generators on a host they fell 10 s behind. And nine authorities of 20 Mbit/s carry nearly three times what twenty such caches do, so they served the crowd. At full size they have an eighth of the caches' links.
- **That crowd delayed uploads.** It filled the authorities' links, and receipts took 8.6 s at p99, where one is usual. Lists were on time.
- **Seven generators on a host were punctual** in a calm herd and a late list, at 0.011 s. Waits were 0.74 s warm and 2.9 s cold, and the late list took 4.5 s, with a tail wholly of clients without datagrams. One authority's records weren't collected, so the checker couldn't pass that run.

So the whole run has seven generators on a host, and only one machine shows the old code's collapse.

## The whole network

There were 256 virtual AMD EPYC hosts: nine authorities and ten hosts of relays with two cores, 100 of caches with four, and 137 of clients with eight. Tunnels on their own cores joined them, with packets of 1,500 bytes. Round trips were emulated: 100 ms among servers, and four distances for clients.
All clients of a host shared its address. The three runs took 525 core-hours, and the checker passed each. Hypervisors withheld 7 to 12% of the caches' and clients' time, and up to 31% of the authorities'. Each figure is from one run.

| Scenario | Commit, seed | Load |
|---|---|---|
| `stand-in-late` | ba5f3ff6, 9202 | 2,000,000 clients in 10 s at 400 caches of 50 Mbit/s. That is half the usual rate on half the usual links, since the tunnels carry no more. Then a late list for 500,000 |
| `grown-tenth-late` | ba5f3ff6, 9203 | A late list at 50,000 relays, for 300,000 clients of maps, with 0.5% loss |
| `stand-in-overload` | 67c97f9b, 9201 | 2,000,000 clients at 0.8, 3.3 and 10 times the links. Each host of four caches was held to 13.4 Mbit/s, and each authority to 20 |

The columns and the limits are [as before](where-the-time-goes.md#the-table). Times are seconds. What the waiting was for is inferred from the order of events.

| Phase | Limit | Half | 90% | 99% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **Calm** | | | | | | | | | | |
| An upload's receipt | 0.2 | 0.70 | 0.77 | 0.84 | 0.86 | | | | Not sampled apart | |
| The list decided | 0.2 | 0.46 | 0.47 | | 0.47 | 25% | 6% | 3% | 75%, for peers | No tail |
| Served by the caches | 0.3 | 0.80 | 0.85 | 0.93 | 0.98 | 28% | 4% | 3% | 71%, for the list | A slower machine: 45% of its time was stolen |
| A warm client | 0.26 | 0.19 | 0.27 | **0.53** | 3.5 | 12% | 87% | 0% | 13%, for the wave to begin | Their first guard was slow or busy, and they asked a second |
| A cold client | 1.12 | 1.57 | 2.34 | **2.78** | 5.2 | 12% | 88% | 0% | 12%, the same | The links were full. They had no faults |
| **A late list, from its publication** | | | | | | | | | | |
| At 8,000 relays | 0.5 | 1.1 | 1.8 | **5.0** | 9.0 | 14% | 5% | 0% | 86%, for the list | 4% of those with datagrams came in a bunch, 4 s after the rest |
| At 50,000 relays | 0.9 | 1.9 | 2.6 | **7.3** | 12.7 | 15% | 6% | 0% | 85%, for the list | The same for 2%, after 5 s |
| **Thin links** | | | | | | | | | | |
| At 0.8 times their capacity | 0.26 | 0.19 | 0.53 | **1.25** | 2.9 | 5% | 80% | 0% | 20% | They had no datagrams |
| At 3.3 times (void) | 20 | 20 | | **Never** | | 6% | 55% | 0% | 45%, idle after 40 s | 10.3% had no list after a minute |
| At ten times (void) | 31 | 26 | | **Never** | | 6% | 60% | 0% | 40%, the same | 14.3% had none |
| The round beside that crowd, until caches served | 0.3 | 6.1 | 6.3 | 10.2 | 11.4 | 9% | 27% | 1% | 70%, for the list | All nine authorities' machines and links were full |

The overloads are void by the lab's rule, since generators were 7 s late at p99. A late generator lets its clients' timers run out, so this may have added to the load, and not only to the waits.

| Thousands of clients served a second | 0 s | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| At 0.8 times | 38 | 39 | 40 | 39 | 39 | 40 | 39 | 39 | 40 | 39 | 2 | |
| At 3.3 times | 46 | 33 | 45 | 37 | 38 | 46 | 47 | 43 | 6 | 2 | 3 | 4 |
| At ten times | 26 | 49 | 37 | 27 | 32 | 42 | 45 | 45 | 22 | 3 | 4 | 4 |

## What it says

**The calm herd is within 2.1 and 2.5 times its limits,** in the first run of 2,000,000 that wasn't void. The links are full, and the caches use an eighth of a core.

**Goodput doesn't collapse, but not everyone finishes.** For 40 s the caches served 42,000 a second at 3.3 times, and 38,000 at ten. Then they stood nearly idle, while over 200,000 clients still waited and the authorities were jammed.
A place lapses after 40 s, and I suppose that those clients then wait for the authorities, and don't go back to their guards. The simulated crowds without datagrams end in the same way. That is the next thing to mend: a client that has run out of caches should ask them again before it waits for an authority.

**The authorities are the weak point.** They answer every handshake, so that no upload is dropped, and the crowd took all their machines' time, mostly in the kernel and the tunnel. The next list was still on time, with 7.5 s to spare in place of 14. But receipts took up to 72 s, and 167 uploads failed at first.

**A late list's first deltas no longer cost seconds.** At 50,000 relays they were ready 0.14 s after the list came at half of the caches, and 0.87 s at the last. Clients without datagrams, which used to be the tail, had the list after 2.1 and 3.0 s at p99.

## The late list again

I took the bunch for [the client's pauses](a-client-that-is-put-off.md), since it came a fifth of the wait later in both runs. That was a wrong guess. It came one poll later, and had [two causes](../bugs/a-call-that-came-to-nothing-cost-a-poll.md), the larger of them in the lab's light clients. So the two late rows above overstate what real clients would have waited.

Only separate hosts had shown it, so `grown-tenth-late` ran once more, with the product of 25e234e6 and seed 9204. It had half as many hosts of clients, 187 hosts in all, and took 133 core-hours. The checker passed, and the run wasn't void, but hypervisors withheld 18% of the caches' time.

| Phase | Limit | Half | 90% | 99% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| From publication until a cache serves | 0.05 | 0.6 | 0.8 | 1.5 | 2.0 | 42% | 3% | 0% | 58%, for the list | A slower machine: 66% of its time was stolen |
| Until a client uses it | 0.9 | 2.2 | 2.8 | **4.7** | 7.8 | 17% | 6% | 0% | 83%, for the list | Not traced. 98% of the last hundredth had datagrams, on all kinds of line |

The bunch is gone, and the target of 3 s is missed. A tail of 2% takes over 3.3 s. Lost packets are the likeliest cause, since a reply of six datagrams loses one in 3% of cases at this loss, but that wasn't tested.
The median is 2.4 times the limit. The list needs 0.6 s to reach a cache, and the rest is calls, questions and replies, which were not timed apart.

## Old against new, on one machine

The two builds ran in turn on real sockets and 32 idle cores, on three fresh seeds, and no run was void. The first three rows compare 1be43fd6 with 8b1c35a1, and the last f84debaa, which is release 0.5.1, with 25e234e6.

| Load | Old | New | Floor |
|---|---|---|---|
| 3.3 times the links: of 45,000, without a list after a minute | 26,777; 25,585; 26,829 | None, with p99s of 31.4, 30.3, 31.1 s | 26.3, 24.6, 26.4 s |
| A sixteenth of a core: of 15,000, without a list after 10 s | 12,388; 12,782; 12,428 | 4,924; 4,652; 4,476 | 6.4 to 7.0 s |
| `default --shrink 2`: cold p99. Warm was 0.70 to 0.72 s in both | 1.71, 1.66, 1.87 s | 1.63, 1.55, 1.73 s | 0.76 s |
| The same on simple paths. Warm was 0.5 s in both | 1.54, 1.34, 1.58 s | 1.79, 1.52, 1.74 s | |

So a cold start on simple paths is still 10 to 17% slower than in 0.5.1 at p99, though its median is 6 to 9% faster.
