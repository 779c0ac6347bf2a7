# Where the time goes

[A later run](an-overload-on-separate-machines.md) has the same table with an overload, and after the work on late lists.

## The questions, written before machines were borrowed

The first is [that of the grown network's tenth](the-whole-network.md#the-question-for-separate-machines).

The second is where the time goes in today's whole network, with 400 caches and 2,000,000 clients. The download has been rewritten since that was last run, and one machine holds a tenth of it.
A tenth can't show what all clients share, which is the nine authorities. `scenarios/stand-in-failures.toml` needs 411 hosts, since no host carries more than 10,000 clients or 200 Mbit/s.

The third came from the first run, whose late list swamped the fallbacks, the authorities and the generators. [Witnesses now take turns](witnesses-take-turns.md), which cures that in simulation.
Does it on real hosts, where connections and datagrams cost the kernel more than the simulation charges? That needs the same tenth again, with a fifth fewer clients on each host.

## The rig

The hosts were virtual AMD EPYC machines, joined by tunnels that run on their own cores, with packets of 1,500 bytes and BBR. Authorities had two cores, and all other hosts four. Round trips and loss were emulated between the hosts. Processes, sockets and disks were real, and so was the power cut.
Caches were 100 ms from the authorities and from each other. A quarter of the clients were at each of four distances, spread evenly over the scenario's range. All clients of a host shared its address.

| Run | Scenario | Commit, seed | Hosts | Core-hours |
|---|---|---|---|---|
| The whole network | `stand-in-failures`: 8,000 relays, 400 caches, 2,000,000 clients in 5 s | 3bc9fdb3, 804102 | 411 | 348 |
| First tenth | `grown-tenth`: 50,000 relays, 200 caches, 300,000 clients in 10 s | 3bc9fdb3, 804101 | 198 | 208 |
| Second tenth | The same | 9322ac4d, 804103 | 216 | 215 |

The whole grown network would need about 7,500 cores, and 2,048 was the most to be had. The checker passed all five promises in each run and exposed both liars, and every client finished.

**The hypervisors were short of cores.** In the whole network's waves they took 30% of the processor time that the median host wanted, and up to 80% at others. So a twelfth of the generators were over 0.1 s late, and **by the lab's rule every wait of that run is void**.
The table has them all the same, since lateness only adds to a wait, and it has the punctual generators' waits beside them.

## The table

Times are seconds. A server's count from the cut, and a request's from its start. `lab/lab/sample.py` read each host's counters, and `lab/lab/phases.py` averaged them up to the moment when 90% had finished.
*Computing* is the process's share of one core, *sending* is its bodies' share of its stated link, of which 92% is full, and *disk* is the time with a request outstanding. They overlap, and *waiting* is what the largest leaves.

| Phase | Limit | Half | 90% | 99% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| **The whole network, calm** | | | | | | | | | | |
| An upload's receipt | 0.2 | 0.88 | 1.05 | 1.47 | 1.52 | | | | Not sampled apart | |
| Votes sent | 0 | 0.03 | 0.13 | | 0.13 | 39% | 4% | 4% | 61%, done or without a core | A slower machine: 69% of its time was stolen |
| The list decided | 0.2 | 0.66 | 0.70 | | 0.70 | 23% | 2% | 7% | 77%, for peers | Waiting for others |
| Six signatures in hand | 0.25 | 0.93 | 1.00 | | 1.00 | 23% | 7% | 12% | 74%, for peers | Waiting for others |
| Served by the caches | 0.3 | 1.07 | 1.13 | 1.18 | 1.22 | 26% | 2% | 2% | 74%, for the list | No tail |
| A warm client | 0.26 | 0.19 | 0.30 | **0.77** | 8.8 | 22% | 81% | 0% | 19%, for the wave to begin | Their first guard had a full link (37%) or a full machine (31%). One cache that lost 78% of its time had a quarter of them |
| The same, at punctual generators | | 0.19 | 0.28 | 0.54 | | | | | | |
| A cold client | 0.81 | 1.66 | 2.43 | **3.58** | 11.1 | 20% | 83% | 0% | 17%, the same | A slower machine of their own: 82% were at late generators |
| The same, at punctual generators | | 1.62 | 2.34 | 2.82 | | | | | | |
| **With two liars, and a third authority without power** | | | | | | | | | | |
| The list decided | 0.2 | 1.67 | 1.69 | | 1.69 | 23% | 1% | 7% | 77%, for the missing vote and the furthest peers | Waiting for others |
| Served by the caches | 0.3 | 2.61 | 2.66 | 2.69 | 2.74 | 22% | 2% | 1% | 78%, for the list | No tail |
| A warm client; at punctual generators | 0.26 | 0.19 | 0.28 | **0.70**; 0.34 | 8.5 | 21% | 81% | 0% | 19% | As when calm |
| A cold client; at punctual generators | 0.76 | 1.28 | 1.87 | **3.14**; 2.21 | 18.7 | 19% | 83% | 0% | 17% | As when calm |
| **With a third of the caches failing at the peak** | | | | | | | | | | |
| A warm client | 0.26 | 0.19 | 0.60 | **2.53** | 13.1 | 23% | 80% | 0% | 20% | A fault: all had lost their first guard, and three servers on average |
| A cold client | 2.08 | 2.21 | 3.84 | **5.44** | 16.0 | 20% | 85% | 0% | 15% | A fault: five of their twelve servers had failed |
| **First tenth, with two liars and 30% of the caches failing** | | | | | | | | | | |
| Votes sent | 0 | 0.19 | 0.30 | | 0.30 | 72% | 12% | 3% | 28% | A slower machine |
| The list decided | 0.2 | 0.97 | 1.01 | | 1.01 | 61% | 8% | 5% | 39%, for peers | Waiting for others |
| Served by the caches | 0.3 | 2.19 | 2.35 | 2.42 | 2.54 | 25% | 1% | 0% | 75%, for the authorities to store it | No tail |
| A warm client, with lists (target 8) | 2.47 | 2.69 | 4.99 | **7.36** | 23.8 | 23% | 88% | 0% | 12% | A fault: 97% had lost their first guard, and three servers on average |
| A cold client (target 28) | 17.9 | 20.0 | 24.8 | **33.3** | 55.3 | 17% | 88% | 0% | 12% | More work: 97% had lines of 200 kB/s, which need 15 s |
| A warm client, with maps (target 2) | 0.91 | 0.54 | 1.23 | **3.58** | 16.4 | 13% | 60% | 0% | 40%, for clients | A fault: all had lost their first guard, and three servers on average |
| A cold client (target 4) | 2.87 | 1.38 | 3.10 | **5.50** | 7.7 | 13% | 60% | 0% | 40%, for clients | A fault: four of their ten servers had failed |
| **Second tenth, the same** | | | | | | | | | | |
| A warm client, with lists (void: 0.109 s late) | 2.84 | 3.17 | 5.89 | **8.45** | 29.2 | 25% | 87% | 0% | 13% | As in the first |
| A cold client (void) | 19.1 | 21.5 | 27.7 | **34.8** | 58.9 | 19% | 86% | 0% | 14% | As in the first |
| A warm client, with maps | 0.85 | 0.62 | 1.36 | **3.71** | 16.1 | 15% | 67% | 0% | 33%, for clients | As in the first |
| A cold client | 2.86 | 1.34 | 2.66 | **3.81** | 5.8 | 15% | 68% | 0% | 32%, for clients | More work: 60% had lines of 200 kB/s |
| **A late list, from its first publication** | | | | | | | | | | |
| The whole network, 500,000 clients (void) | 0.4 | 0.7 | 1.2 | **4.5** | 9.6 | 15% | 3% | 0% | 85%, for the list | Not traced |
| First tenth (void) | 1.4 | 2.7 | 3.5 | **6.8** | 17.0 | 20% | 7% | 0% | 80%, for the list | 80% had no UDP, and waited for their next poll |
| Second tenth | 1.4 | 2.7 | 4.2 | **7.6** | 12.4 | 23% | 7% | 0% | 77%, for the list | All kinds of line alike, one poll after the rest |

In the clients' rows the shares are those of the live caches, and the limit is of the 99%. What the waiting was for is inferred from the order of events, and not measured.

**How the limits were counted.** A receipt needs two round trips among the nearest six authorities, of 100 ms each. A round needs five messages in turn among them, of 50 ms each, and one more to reach a cache. Those leave out all work.
The clients' limit is [the lab's floor](../../lab/herd.md#the-floor): the bytes that each needs, on the live links of the caches that it may ask, after its round trips. It assumes that a client knows at once which caches are dead.

## What it says

**The simulator can be trusted.** It had given 5.8 and 33 s for the tenth with lists, and 3.7 and 4.9 with maps and a lost region. I had expected real hosts to cost a third more, for the shared addresses. They cost that much warm, and nothing cold.

**No client waits for the round.** It takes four to fourteen times its limit, mostly in waiting, but ends over 20 s before the top, or 25 minutes with hourly periods. So it wasn't worked on.

**In the herd the links are full and the processors are not.** Caches sent at 80 to 88% of their stated links, and used a fifth of a core. So only fewer bytes can shorten the median, which is what maps do: 11 GB in place of 44.
The cold waits are 1.3 to 1.9 times their limits at the grown size.

**The warm tail is dead guards,** and is three to ten times its limit. With a third of the caches dead, 3.6% of clients have lost their first three guards and 1.2% all four, which is just where the 99% lies. Even 30 ms from the caches that took 2.0 s.
The cure for a tail is to repeat the request sooner. But a client can't tell a silent guard from a long path, so asking sooner shows every far client to more caches. That is what stands in the way, and privacy decides it.

**The cold tail with lists is the slow lines.** Deltas fill the links for the first 17 s, and a line of 200 kB/s then needs 15 s more. That sum is [the limit of any order that puts deltas first](an-order-without-claims.md#the-roofline), and the first tenth met it.
To reach 28 s those clients would need a tenth of the links during the rush, and the warm wait, at 7.4 of 8 s, has no tenth to give. A cache also can't know which lines are slow without believing a claim.

**A late list was the one thing that broke at size.** In the first tenth, the fallbacks' machines were full from 15 s before the top, and the authorities' from 3 s before it until the list came. One authority decided 5 s after the others, and the generators fell 4.5 s behind.

| The late list | First tenth | Second, where witnesses take turns |
|---|---|---|
| The authorities' machines, in the 18 s from the top | 100% busy | 21 to 69%, and 80 to 92% once the list was being made |
| Servers that saw a running client, over all three waves | 8.4 | 5.3 |
| Requests that timed out | 2.2 million | 0.7 million |
| Generators' lateness at p99 | 4.5 s | 0.02 s |
| Until 99% had it | 6.8 s, void | 7.6 s |

So the turns spared the authorities, and didn't shorten the wait, though the simulation had it fall from 9.7 to 5.1 s. Three things fill those seconds. The list takes 0.5 to 1.5 s to reach the caches. They then compute for about 4 s at a full core, building deltas, while all clients ask. And the last hundredth come a poll later, I suppose because their call was lost.
The fallbacks' machines were still over 90% busy, of which the cache itself was an eighth and the rest the tunnel, the kernel and stolen time.
The rule was changed once more after this run, so that a client waits no longer than its next turn. That was only simulated.

**A guess that was wrong.** Cold clients 30 ms from the caches had a median of 0.2 s, and those at 103 ms had 1.6. I first took that for a bias towards near clients. But those hosts were nearly alone in their /24, and caches share their links by range, which is the likelier cause. It wasn't tested.
