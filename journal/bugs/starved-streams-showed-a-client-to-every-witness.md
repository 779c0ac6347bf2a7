# Starved streams showed a new client to every witness

Without datagrams, two slow cases broke the bound of 12 servers. Figures are **simulated**, unless marked. "Before" is d1949b8f.

## Behind a policer

A first download at 128 kbit/s needs 27 s. Its first three streams make each other lose packets and back off, so for some seconds 5 kB/s come. Traces showed two circles.

- After 6 s, an update that should take over 45 s was no longer believed. The budget of extra requests had grown meanwhile, so all nine authorities were asked within two seconds. Each was then tried with a stream, which starved the others.
- A pause of 3 s made the link no longer count as thin, and a stream that had backed off passed for a slow source. Up to eight more streams were then opened.

Streams on a thin link that has burst now *may starve*. The link then stays thin, a stream keeps its seat through a pause of 3 s, and sources count as slow only if together they bring over 100 kbit/s.
If they have burst or been late, the update is believed for a minute, and after that while it is half done. That holds only for 768 kB or less, or a long lie would get the minute too.

The table has `throttled-phones` with only cold clients of that kind, 200 to 400 in each run, and lists of the map's length. Each row adds to the one above, and ranges are over 4 to 16 runs.

| | p99, s | Servers that see the worst client |
|---|---|---|
| Before (one run of 300) | 111 | 19 |
| The minute | 91 to over 120 | 18 or 19 |
| Slow sources need 100 kbit/s | 59 to 74 | 12 in three runs of four |
| The link stays thin | 60 to 70 | 12 in 13 runs of 16 |
| The pause, as kept | 56 to 65 | 12 in 10 runs of 12 |

The whole scenario still showed 18 and 19, since its caches have lines at first, and beside a line no link is seen to be thin. The minute now holds there too. Three seeds then gave 12, with 82 to 86 s at the cold p99. One of them gave 18 on the build before the last, by a client that wasn't half done in its minute.
With 60 clients at caches of 400 kB/s, that took the worst client from all 14 servers to 12, and the authorities' share from 8% to 1% or less. The eleven streams still starve each other there, for 70 s at the median.

**The simulator's TCP is most of this.** It lacks BBR's search for policers. On real sockets, 200 such clients were seen by at most 12 servers before the change, with BBR and with CUBIC, and took 36 and 33 s at p99. With the change but for the pause, BBR took 36 s again. Beside those lines it was 11 servers and 42 to 44 s, before and after.

| Also tried, in [a patch](starved-streams-trials.patch) | Result |
|---|---|
| No trials of other sources while 6 kB/s come | The median fell from 39 s to 35. But one lying fallback chooses all the hinted caches, and could hold a client for 70 s |
| Trying only the client's own sources, or one at a time | 38 s for 40. The first slowed the case below by up to a fifth |
| Closing a late stream that has lost its seat | 35 s with other trials. Beside a false sign of slow sources, over 1% never finished |
| No more than three streams until two windows have come | 1 s |
| Never believing in slow sources after a burst | As good as the floor of 100 kbit/s. But two tricklers' packets that arrive together are a burst too |

At first lateness alone also kept a link thin. On a line with a queue, its short ranges then let a rival update crowd out one that was nearly done, and a night asleep cost 2.2 times the bytes on 3 draws of 40. Those now take 1.8 again.

I first tied the minute to a burst alone, and then to lateness alone. A first window that is read at once shows no burst, and on a thin link the allowance for a queue hides lateness.

## When every cache trickles

At 5 kB/s on each connection, the machine's tests showed 27 s and all nine authorities. A trickle was a reason to ask every witness, but an authority is given blocks only if over 30 s are left. So each was asked, and none was used.

A trickle is now such a reason only for a short update, of which each liar can have its own. Without that, dribbled deltas held a client for 100 s. And streams get twice as many seats as have been seen to add up, where they had three.

| | s | Authorities asked |
|---|---|---|
| Before | 27 to 28 | 9 |
| A trickle alone asks no more | 27 to 28 | 0 |
| And more seats | 18 to 19 | 0 |
| With datagrams, before and after | 11 | 0 |

The floor for 11 sources is 9 s. A source is measured alone only when the first three have sent their 43 kB, which takes 9 s. Taking those back wastes a sixth more on a slow link, so it stays. This case was not run again on real processes.

## What it costs

Liars that look starved, and include the first four witnesses, hold a client for a minute. In [the search](../design/dealing-blocks-search.patch), one of 4,500 mixes went from 13 s to 65, and no other grew by half. Mixes that show the client to over 12 servers fell from 261 to 249.
