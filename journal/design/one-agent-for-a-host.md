# One agent for all the relays of a host

## The problem

Fifty relays needed fifty agents, units and probe ports. Each agent downloaded the list and its annex, and built the same tree of keys. Only its log said how it was doing.

## The design

`relay --config` runs the same `Relay` as the flags do. The relays share the client, the key trees, the fetches of missed lists and the probe ports. A probe's path names its relay,
so one port serves them all, and all ports share one table of connections. A table for each would let a flood on a few ports use up the process's files.

| Choice | Taken | Rejected, by reasoning alone |
|---|---|---|
| Isolation | A thread for each relay. One whose key was a pipe that never opened hung alone, and was reported after 20 s | Tasks would be cheaper, but the agent reads and syncs files as it goes, so one dead mount would stop every relay |
| Reloading | Read the file each second, and act when two reads agree | SIGHUP is a step to forget, and the key files are polled already. A single read could take half a file for one with fewer relays |
| A bad section | It is that relay's fault alone, and a running relay keeps its settings | Refusing the file would let one typo stop fifty relays at the next boot |
| Uploads at a start | All at once | A queue in the agent, which the figures below made needless |

## Figures

These are from `bench/many_relays.py`, with three alternating runs of each. Four cores also ran the nine authorities, three caches and 8,000 simulated relays, with key proofs and periods of 15 s.
The build had no LTO, and the folders were in memory, so syncs cost nothing. A test network has no limits by address.

| Relays | Agents | Seconds to all receipts | CPU for each period, in ms | Proportional memory, in MiB |
|---|---|---|---|---|
| 1 | One, from a file | 0.16 to 0.24 | 42 to 59 | 10 to 12 |
| 1 | One, from flags | 0.18 to 0.27 | 40 to 55 | 11 to 13 |
| 50 | One | 0.40 to 0.56 | 411 to 457 | 40 to 43 |
| 50 | 50 | 2.2 to 2.6 | 2,650 to 2,768 | 530 to 568 |
| 500 | One | 2.0 to 2.6 | 3,266 to 3,587 | 310 to 316 |
| 500 | 500 | 102 to 113 | 24,915 to 27,349 | 6,036 to 6,280 |

The 500 agents filled all four cores at their start, so their time would be shorter with the authorities on other machines.

Admission sets the pace on a real network. On one that was founded by hand with `production-rules`, 50 new relays on four addresses of one /24 were listed over three documents: 23, 17 and 10.
A seventeenth relay on one address was refused, and only its own health said so.

## What each change gained

Each figure is one run with 50 relays.

| Version | CPU for each period, in ms | MiB |
|---|---|---|
| The first | 604 | 52 |
| Proofs are made on the relay's own thread. A profile had shown a new thread for each look at them, eight times a period | 411 | 53 |
| All look at their key files at the same point of each second, and freed memory is returned at once | 386 | 42 |

I expected more of the common tick, since waking was the largest item of the profile. Its gain is within the spread of the later runs.

The common tick and the proofs on the relay's own thread were later left out. With hourly lists they save next to nothing, and a proof that is written on another thread can be warned of when the disk stalls.
Without them, in a development build, two runs with 50 relays took 42 and 45 MiB and 637 and 761 ms a period. Fifty agents took 598 and 613 MiB, and 3,472 and 3,000 ms.

## What is left

A relay still costs 0.6 MiB and 0.4 ms of CPU a second. Each takes five open files: under a hard limit of 256, a hundred relays all suffered, with errors that named the cause.
The host keeps its own copy of the list, and doesn't read those in folders that it takes over. So its network file must still name a server that answers.
