# Release 0.6, checked from outside

A model that wrote none of the product listed [the promises](../../checker/promises.md), recorded real processes under load and faults, and judged the records. All of it ran on one machine.

## What nothing outside had tried

| Gap | Options | Chosen |
|---|---|---|
| Liars beside a vacant seat | Liars exist only in the lab. A vacant founder would change its whole layout, and a hand-over to nobody took 15 lines | The hand-over, in drawn scenarios. A vacant founder has met liars only in the simulator |
| Offline keys, voidings, late uploads; the real `fetch` on bad lines; empty caches | The lab's relays have no signing keys, and it voids nothing. The earlier outside check has 2,500 lines, with a second verifier in them | Three [trials](../../checker/README.md#trials), on the rig and the checker's verifier |
| Overloaded caches | The lab has the crowd and the governor | `scenarios/overloaded-caches.toml` |

## Two trials at first proved nothing

We built the product with three faults planted: holders never post a late upload again, `--revoke` revokes nothing, and a cache answers before it has caught up.
The last two failed their checks at once, 9 and 292 times. **The first passed.** Relays uploaded again within a minute, which hid each loss, and after a short absence the holders' votes still name an upload.
Most relays now wait while uploads are late, and most absences outlast the certificates. That build then broke 13 and 17 receipts on two seeds.

The authorities' counters showed the other. At 500 kB/s each feeds eight caches, so hardly any of the 63 was referred. At 80 kB/s they had sent about 40 snapshots after some 150 empty starts.

## What was found

No record had lost data or a wrong answer. Two faults cost a client its list until the next run. Both need `--from` with one server, and release 0.5.1 has both.

- A `fetch` that was stopped for over 10 s in mid-download blamed its source and gave up, in 4 of 4 runs. A link that has delivered and then falls silent is now replaced. After that fix, 3 of 17 long fetches with a sleep still failed at a server with a key, and we didn't trace those.
- A server whose key the network file lacks sends the update in one reply. Where each flow is cut at 6 to 30 kB, that never passes. A server with a key took 3.4 to 4.4 s.

What remains of both is a [known issue](../../README.md#known-issues), which the trial counts and doesn't fail on. We widened that excuse once, from sleeps and cut flows to outages and trickles, when those turned out to end in the same way.
One form may be the trial's own doing: a connection broke after 3 s behind a trickle, each time just after a kill had left the queue full, and that queue is on the server's host.

Six runs with a vacant seat once missed most of their deadlines, while other work had the machine's load at 300. They broke no other promise of the five, and the same seeds passed when that work had ended.

## The earlier check of the deadlines

[That check](the-outside-check-traced.md) excuses nothing that the first specification doesn't. On its seed 679463, with eight cores that it often filled:

| Build | Lists owed | Late or missing | Of those, "no limit covers it" | Receipts | Fetches |
|---|---|---|---|---|---|
| 0.5.1 | 209 | 38 | 7 | 47,433 | 20,906 |
| 3bc9fdb3 | 210 | 38 | 7 | 52,968 | 20,974 |

All seven are [a lost disk among the last six](../../docs/proven-limits.md#a-lost-disk-among-the-last-six). In each, the logs of 0.5.1 show one of the six waiting for a sixth peer.
The check grants that limit only within half a period of the return, but the wait lasts until a seventh is back. These had returned 4 to 15 s before the cut.
In the newer build, too, one of the six had lost its disk and not yet voted, in all seven. Six are the same faults in both runs. The seventh differs, since the timing shifts which episodes fit into a run.

Two things looked worse in the newer build, and were not. It missed a list with all nine connected, after all nine disks had gone back while a fallback was down, for which they must wait. In the older run the fallbacks were up at that moment.
It also lost 372 more receipts, when all nine disks were emptied at once, and the older run had ended before that episode.

An older script showed that [lost disks forgot acceptances](lost-disks-forgot-acceptances.md). Its set-up fails on 0.5.1, where an upload that it means to strand gets through, and it passed on 3bc9fdb3.
`a_certificate_that_its_origin_keeps_displaces_no_later_upload_after_three_lost_disks` plays the same steps in virtual time. It is stricter, since it asserts that only the origin holds the certificate, and it judges three lists.

## After the last fixes

These ran on the release build of 1bbd4d84, whose product code is the release's, on sixteen cores and fresh seeds. **No record had lost data or a wrong answer** within the promised faults.

| Run | Judged | Verdict |
|---|---|---|
| `keys`, seeds 915324 to 915327 | 2,259 receipts: 259 for void periods, 181 listed late, and 401 by keys that revoke | Every check passed |
| `caches`, seed 915324 | 541 empty starts, of which the slowest opened in 14.9 s; 470 fetches; a cap | Every check passed |
| `streams`, seeds 915324 to 915326 | 1,683 fetches, 527 kills, and 42 resumed downloads | Every check passed. All 1,314 without `--from` got the list. Of 369 with it, 117 failed by the known issue, 114 of them without a key |
| `overloaded-caches`, seed 915324 | 64,000 clients | Every check passed, and nobody gave up. The p99 was 13 s warm and 20 s cold |
| The earlier check, seed 915324 | 723 faults, 205 lists owed, 48,814 receipts and 20,825 fetches | 5 of 11 runs failed, all for 30 late or missing lists. 132 receipts were lost with six or more disks at once, which is a proven limit |
| Two liars beside a vacant seat, drawn from 6324 to 6333 | Ten runs | Nine passed, and one failed `recovery` |
| Drawn faults, from 6344 to 6347 | 33 lists due, 21,385 receipts | Three passed, and one failed `recovery` |

Those two rows leave out a first try of nine of the seeds, which by mistake all shared eight cores. Each of them missed deadlines, and passed the other four promises.

Both failures of `recovery` are the wait after a lost disk, by the logs: one lasted its 10 s, and in the other only five honest peers were left.
The authority had lost its disk just after it voted, and sent that vote again from its journal. The checker takes any vote for the end of a loss, so it is too strict there. That isn't mended, and seeds 6332 and 6345 show it.

In both runs of the overloaded caches, one reply among 16,000 clients was refused as wrong in a period without a bad cache, while three caches were killed. We didn't trace that.

While no server failed, at most 14 servers saw a new client behind trickles, 12 on a slow line, 11 behind a policer and 9 behind cut flows.

In each of the 23 late lists without liars, one of the last six had lost its disk or rebooted. The three that "no limit covers" are such waits, by the logs. Of the seven with liars, six follow a reboot or a return by their plans, and one a newcomer that waited for a sixth peer.

Errands, maps, mirrors, the archive and the bindings had no run of their own here, and [the list](../../checker/promises.md) says which promises only the product's own tests check.
