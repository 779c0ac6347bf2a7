# A head start needs a line

[Slow lines start first](slow-lines-start-first.md), by up to 24 s at 50,000 relays. The rate is the client's word. A few pulls that claim a slow line, and are replaced as each ends,
passed a waiting stream for all of that time, however short the line was. A range's share didn't stop them, since in a rush all snapshots together get less than one host's share.

A head start is now at most three times the wait that the pull was promised.

These are the mean waits of an honest stream for a twelfth of a snapshot of 3 MB, on the scheduler alone in virtual time, before that bound:

| The flood | Without head starts | With them |
|---|---|---|
| Four pulls at a time, from changing ranges | 0.9 s | 24.9 s |
| One host with two pulls, in a rush of deltas | 6.5 s | 29.1 s |
| One host with fifty, in a rush | 20.4 s | 20.4 s |
| 32 ranges with one each | 8.2 s | 32.2 s |

With the bound, a test of the first row takes under 4.5 s. The others weren't run again. A flood that makes a line of 8 s still gains the whole 24.

The bound costs honest slow phones something, because promises in a herd are too short. This is half of `grown`'s herd, simulated on one seed:

| Most waits in a head start | 0 | 1 | **3** | No bound |
|---|---|---|---|---|
| Cold p99, s | 30.0 | 29.7 | **27.9** | 26.4 |

Holding a pull to its first rate would make the lie cost its teller. That wasn't built, since a first flight measures a line only roughly.
