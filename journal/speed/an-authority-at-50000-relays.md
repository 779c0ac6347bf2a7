# An authority at 50,000 relays

Nine authorities had two cores each of a virtual machine of 32. The builds were release builds without link-time optimisation. "Before" is 6a12bbb6.

| | Before | Now | Floor | Target |
|---|---|---|---|---|
| Written to disk in a period of 24 s, by the kernel's count | 102, 111 MB | 18.3, 19.1 MB | About 14 with these files | 20 |
| The same at 60 s | Not run | **28.6 MB** | | 20 |
| Written during the founding's uploads | 417 MB | 49 MB | About 25 | |
| Peak memory through a founding | 491 MiB | **336, 337 MiB** | About 100 | 200 |
| Resident, three periods on | 288 MiB | 234 MiB | | |
| p99 for a receipt when a quarter change keys | 5.2, 5.3, 5.8 s | **5.1, 6.0, 6.3 s** | About 3 s | 4 s |

The first five rows are from single runs of `bench/founding.py`. The last is from three of `scenarios/quarter-change-keys.toml` under `CORES=2 RELAY_HOSTS=10 lab/lab/rehearse.sh`, each cut short once the receipts had come.
Both builds had the same load generator. The host was contended during the run of 6.3 s. "Now" also has that day's changes to the download server.

## Writes

Counting by thread at 16,000 relays showed that sockets had 2 MB of a period's 85, the journal in memory 23, and the records 55. Those changed by about 1.5 MB.
Records are keyed by digest, so each changed one copied its own path of pages, and each commit copied several more. Yet the database is read only at a start.

| Option | Verdict |
|---|---|
| Number the commits, and keep them in the database | Reasoned: some 24 kB a commit, and a trickle of uploads makes twenty a second |
| Replace the database by a log | Release 0.5.1 would set it aside as damaged and run, where it must refuse |
| Write the database once, and append changes to a file beside it | Chosen |

A start takes one more sync of a folder for each table. The files are written anew when they hold twice the records and 8 MiB, which holds uploads up for as long as a start's write does. That pause wasn't timed.
Closing the database after its one write let a replacement take its inode, which a test caught, so the file stays open.

What remains, scaled from the smaller run, is the uptime history (6.6 MB), the evidence (4), the newest snapshot (4.4) and the records (4).
Each sync also dirties at least a page of the changes and one of the marker. A longer period has more of those for the same uploads, which is the likely reason for the miss at 60 s.

## Memory

A heap profile at 8,000 relays had 10.5 kB a relay at the peak, which comes as the first round journals its evidence. The guess that uploads simply stay in memory explained about a third.

| Bytes a relay in that profile | What was done |
|---|---|
| 1,070 in the database's page for the evidence | Gone with the change above |
| 1,400 in three copies of each signed descriptor | One copy, which the record shares |
| 870 in lists of what votes lacked, after they lacked nothing | Freed |
| About 900 of spare room in records and votes | Exact lengths |

These were measured only together. By the same profile about 2.8 kB a relay remains for uploads that wait, over a dozen indexes of which none has more than 450 bytes, and that alone makes 183 MiB with the program.
The round adds nine votes at 110 bytes each, the merge's decoded descriptors at 600, the list at 420, and the evidence at 870.
So 200 MiB needs one table of uploads that all parts index, votes that name uploads by their place in it, and evidence that is never copied. That wasn't begun.

## Receipts

**Nothing gained.** Acceptances have waited for no sync since revisions became times, and the stamps' syncs carry promise 3, so none was left to drop.

The manual's median of 0.85 s at 8,000 relays came from the first period of a run. The lab's authorities start without records, so they hold stamps back for five periods, which costs a round trip.
Ten periods of 12 s on 6a12bbb6 had medians of 0.65 to 0.69 s in the first five, and 0.33 to 0.36 s after that. The cause is read from the rule, whose length matches.

The lab used to share one answer about the time among its relays, and hid even that. With `separate_relays` each asks all nine, and the load is 14,665 uploads with the usual churn. It still leaves out the agent's confirmation of its list, and its own round trips.
Two versions of that generator measured mostly themselves. The first ran out of open files. The second connected for every relay before it wrote for any, so authorities closed the connections as idle.
The third still fills its 14 cores for 2.5 s, and that lateness counts in the wait.

An authority spent these core-seconds on the burst: about 3.5 on the protocol's thread, 2.3 on the public port, 1 on links and disk, and 1.5 on probes and the lab's proxies. On two cores that is over 4 s before the last round trips.
The public port's part is nearly all questions for the time. The protocol's profile is flat: relays' signatures have a quarter, certificates a fifth, admission an eighth, and nothing else over a tenth. The floor of 3 s needs both halved.

In most runs of both builds one origin also fell behind, and gave as few as 6 receipts while its relays went on to the next after 2 s. My guess is that late acknowledgements on busy cores pass for thin links. I didn't confirm it, and it is the place to begin.

| Tried | Simulated p99 at an origin, for round trips of 180; 280 ms | Failed `thin-links` runs of 320 | Real p99 |
|---|---|---|---|
| Nothing | 2.4; 3.3 s | 5, and 7 on 6a12bbb6 | 5.1, 6.0, 6.3 s |
| Judge a link by how long one message took beyond a round trip | 1.7; 1.9 s | 12 | 5.2, 5.3, 5.9 s with the second generator, against 5.3, 5.6, 5.8 before |
| [The same only for a packet that took under 40 ms more](an-authority-at-50000-relays/quick-packet.patch) | Not run; 2.8 s | 6 | 5.1 in a whole run that the checker passed, 5.8, 6.2, and 13.6 on the contended host |
| Always hold back a copy that another origin is passing on | | | 5.3, 5.5, 6.1 s, beside the second row's |

The simulation had links of 1 Gbit/s and 1,390 uploads at each origin. It shows that the links' window takes about 2 s to open between continents. That will matter once the processors don't, and the patch is kept for then.
The seeds were 774000 to 774119 and 775000 to 775199.

## A second look at both

Neither changed the product. The profiles are of a release build of 3bc9fdb3, on cores that all nine authorities and the relays shared.

**Receipts.** Over the burst an authority spent 2.5 core-seconds on the protocol, 2.3 on its disk's threads, 1.7 on the public port, 1.7 on probes and 0.8 on links. The burst took 14 s there.
The disk's part was the one plain thing. Commits followed each other without a pause, each with a new thread, a new marker file and its syncs, and 82% of that time was the kernel's.

[Starting commits at least 40 ms apart](an-authority-at-50000-relays/fewer-commits.patch) **gained nothing.** These are alternating runs of a development build, with 20,000 relays on eight cores. The checker passed each.

| Seed | p99 without; with, s | All authorities' processor time in the run, s |
|---|---|---|
| 1 | 6.2; 5.5 | 76; 79 |
| 2 | 5.2; 5.5 | 74; 70 |
| 3 | 5.8; 6.5 | 75; 83 |

The disk's time probably follows a burst's length, and isn't its cause. I didn't count the commits, and they may already have taken about that long on this disk.

**Memory.** Nine authorities peaked at 327 to 412 MiB, with a median of 342. The one that was watched had 186 MiB before the first round began, of which 26 were the program. The round then added 173 in three seconds.
Page faults put that down to decoding the nine votes, to each vote's table of uploads that are still to be found, and to decoding every descriptor once for the authority's own vote and once for the merge.

Those two vectors of descriptors grow by doubling, and had the most faults. But room that is never touched takes no memory, and their old copies are gone before the peak. So exact lengths should gain nothing, and weren't tried.
Even a round that took no memory would leave only 14 MiB under the target, so the one table of uploads is still the only way to it.
