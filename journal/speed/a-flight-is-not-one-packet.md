# A delta's first flight was taken for one packet

## How it showed

In `grown` with maps, the herd's warm p99 was 2.5 s and its p99.9 16.6 s, with the uplinks half idle. Some of the slowest clients had made four requests and reported no fault. Their traces were alike:

```text
 0.196  the first guard's answer, with 10,162 of 10,819 bytes; the rest is pulled; the guard dies
 5.277  the second guard is asked, and answers in 72 ms
10.430  the last 657 bytes are pulled from it
```

A sealed reply can be read only once it is whole, so the driver told of up to fifteen datagrams as one chunk. A download's first bytes give no rate, so the link counted as the slowest, 4 kB/s, and as full for up to 9 s.
A client with a full link asks nobody else. Each further guard's answer renewed that.

The same blindness did the opposite on a link that is slow. While the flight came in, the download saw nothing, took its guard for silent, and went on to a dozen servers, authorities among them.
Their answers then filled the link. That cost time, and it showed the client to servers that should never have seen it. Whole lists had both faults too.

## What was tried

All is simulated. The sleepers need 26 kB, and have four caches.

| | Before | The chunk comes with the time that it took | Each fragment feeds the rate | And keeps its question on time, and a repair waits for the link (chosen) |
|---|---|---|---|---|
| `grown`'s herd: p99, p99.9 | 2.46, 16.6 s | 2.18, 2.98 | 2.24, 3.14 | 2.27, 3.07 |
| A cache falls silent: p99 | 17.9 s | 0.94 | 1.42 | 1.42 |
| At 30 kB/s: median; kB each | 2.4 s; 45 | no better | 1.25 s; 27 | 1.23 s; 27 |
| At 8 kB/s: median; requests | 19.2 s; 11.5 | no better | 14.7 s; 10.8 | 3.8 s; 3.1 |

The last row's floor is 3.5 s. At 8 kB/s fragments are 150 ms apart, and the driver asked for the missing parts again after 40 ms and half a round trip. It now also waits for one and a half times the last gap.

A fragment isn't authenticated until the reply is whole. The driver tells of at most fifteen, so a guard that spaces them out holds a client for about 5 s.

## It uncovered a second fault

That change raised `grown`'s warm p99 in the ordinary hour from 1.31 to 1.47 s. At 0.5% loss one flight in ten loses a packet. Any gap counted as a policer's, so the rest was paced as TCP starts.
Before, such a client had by then asked a second guard, whose flight hid the fault.

| | The ordinary hour's warm p99 |
|---|---|
| With the change above | 1.47 s |
| A gap in at most a third of the parts is chance, and a repair isn't measured | 1.31 |
| Also, a gap is repaired 40 ms after the last fragment has come | 1.28 |

With round trips of 280 ms, the p95 fell from 1.62 to 0.91 s. Sleepers behind two policers, with bursts of 8 and 15 kB, waited just as before.

## What is left

Slow clients still ask too many servers when the caches also have queues. With 1,000 such sleepers in 2 s, the p99 fell from 19 and 20 s to 12 and 16 on two seeds. The slowest went from 30 and 36 s to 44 and 18.
Several guards promise a turn, all start at once, and the link's queue then delays every later word by seconds.
