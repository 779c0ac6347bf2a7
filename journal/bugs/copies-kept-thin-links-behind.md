# Copies kept the authorities on thin links behind

## The problem

In `throttled-unevenly`, the two authorities at 0.3 Mbit/s [stayed behind](a-burst-on-thin-links-never-ended.md#what-remains) after a burst of 2,000 uploads.
On four idle cores I couldn't reproduce that: three seeds served after 8.5 to 13.5 s. On a busy machine it came back, so the fault needs a push, and then keeps itself going.

The cause is reasoned. An authority that misses an upload is told of it by seven peers. Once answers take over 10 s it asks them all. The usual 7.5 uploads a second, each in a certificate of 1.2 kB, then need 63 kB/s of its 37.
The answers had no window, so they took their share of the link from the round, and were still sent when nobody wanted them any more. Without copies the burst needs 1.3 MB, or 34 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never ask a second peer while the first still answers | A liar could answer in a trickle |
| Start each peer with a small request, and double it | It costs the worst round about a second, which it doesn't have |
| Give answers a window on every link | The same |
| Give them one on a link that has just been full at half of what the bound assumes | They give way to the round, and a certificate goes stale unless it is asked for again. Other links are as before |

## Result

These are the seconds from the cut until both slow authorities had logged the list. The throttle ends with period 4.

| | Period 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Seed 8101, four idle cores: before | 10.7 | 10.9 | 13.5 | 10.5 |
| After | 8.1 | 5.8 | 6.7 | 3.9 |
| Seed 8102, side by side on a busy machine: before | 10.0 | Never | 86.1 | 28.0 |
| After | 10.1 | 10.3 | 12.1 | 5.6 |

The new build also had [the changes for slow disks](receipts-waited-for-later-syncs.md). The slowest receipt went from 56 to 44 s in the first pair, and from 52 to 62 s in the second.

## The simulator

The outbox and its gauge moved into the protocol's crate, and the simulator now acknowledges what it carries. So every honest host paces as a real one does. I expected the worst round to miss its deadline then, and it didn't.

The new family `thin-links` has bursts at 100 kbit/s, which is harder than any load of the lab. It found what remains.

## What remains

A burst that begins in the last second before a cut, on links of 100 kbit/s that were idle, makes the list late. Four of the twelve seeds from 9300 had a late list, so a soak of that family fails.
I read the traces of 9302 and 9303. There, nine origins each start batches before any acknowledgement shows a queue. The votes then name uploads that have yet to spread, and the fetches and view changes keep the links full.
Remembering for a whole period that a link was thin might help, though not against a first burst. It wasn't tried.
