# The herd

40 caches and 200,000 clients on [shaped links](../design/a-network-on-one-machine.md), from the [baseline](baseline.md) on. The main
choices were made in a model first: see [small replies first](small-replies-first.md) and
[spreading cold starts](spreading-cold-starts.md). This is what real TCP added. Unless a row says otherwise it is one run on
a machine shared with builds, where a p99 varies by about 0.1 s warm and 0.3 s cold.

## Where the time goes

A fifth of the warm clients are refused once, and a refusal makes four round trips of up to 250 ms. So the warm p99 can't
be much under 1 s. The caches send 93 MB each, 7.4 s of a link, and cold clients can't fill the links in the first half
second. So the last to ask waits over 3 s whatever the order, and then needs its own round trips.

## Hedges made a slow network slower

When the link emulator fell behind, every connection took over 400 ms to open, every client hedged, and both caches
answered. I took it for a fault of the rig alone. But a congested network would do the same.

| On an idle machine with slower cores, three runs each | Warm p99 | Cold p99 | Requests a warm client |
|---|---|---|---|
| 192 KiB ranges (4d6dff2); link 1.8 s late | 7.0 to 8.2 s | 17.7 s to never | 2.2 to 2.4 |
| A hedge is dropped unasked when the first connection opens; the request rides on the handshake; 14 link threads for 10 (ca4f4a1) | 1.04 to 1.06 s | 4.67 s | 1.23 |
| The same, hedging after 1 s and not 400 ms (never committed) | 1.04 to 1.07 s | 4.67 to 4.74 s | 1.23 |

The second row's three changes weren't measured apart. Confined to 12 cores, so that everything is late, 1 s did better:
warm p99 5.4 s and 1.4 requests, against 7.0 s and 2.0 (700 ms: 7.5 s and 1.9). But it leaves each kind of bad cache 0.6 s
later, past the limits of four of the client's fault tests. 400 ms stays, and some amplification with it.

## What didn't shorten the cold tail

Seed 2, the worst of three. None of these was committed.

| Change | Warm p99 | Cold p99 |
|---|---|---|
| None | 1.14 s | 5.06 s |
| A range's first 48 kB goes ahead of its turn, to open TCP's window | 1.12 s | 5.12 s |
| Ranges of 112 KiB, for a fifth more requests | 1.06 s | 4.93 s |
| 1% headroom for 3%, and refusing at 50 ms of backlog for 100 | 1.10 s | 5.18 s |
| A swamped fallback admits a cold client's first range | 1.06 s | 4.93 s |

All are within the noise: on an idle machine the first row is 1.02 and 4.86 s. I had expected 0.3 s from the head start.
Letting a cache catch up 30 ms of lost time and not 10, on 22 busy cores, took about 0.2 s from the cold p99 and added as
much to the warm one. What is left is bytes.

## Lasting overload

With ten times the clients for each byte of uplink, goodput fell to half for tens of seconds. Caches refused ranges, a cold
client ran out of requests, threw away the ranges that it had, and began again. With 3,247 cold clients on 10 Mbit/s caches:

| Client | Cold p99 | Requests | kB a client |
|---|---|---|---|
| Refusals count against its limit, with pauses of 0.1 to 2 s | 59.4 s | 77 | 770 |
| Refusals of long ranges don't count, with pauses of 2 to 6 s (5c15a15) | 51.7 s | 32 | 686 |
| The same, and caches refuse at 6 s of backlog for 15 (never committed) | 52.2 s | 32 | 685 |

The second is kept. At the equivalent of 20 million clients it took the cold p99 from 85 to 67 s, and the links are now
full of useful bytes.

Warm overload is not solved. On a quarter of the uplink, deltas alone exceed the links. For the first seven seconds some
800,000 refusals of about 450 bytes take much of them, and goodput is about half of its peak. Two free retries for three and
a first pause of 500 ms for 100 saved a tenth of the requests and no time. A cache can't tell general overload from its own
popularity, and a client may not say that it is retrying. The next thing to try is a promise in place of a refusal, as
large replies get, which a client accepts on its third try.

## False hints

With three of eight caches giving false hints, some cold clients took 10.5 s. I first blamed the doubling of patience, which
had already been fixed. The cause was the guard for slow links: after the first range, each hedge doubled the next pause,
though no byte had come since. The pause now doubles only while bytes come (9d57674), and the worst took 4.5 s.

## A heavier delta

With deltas of about 8 kB, three times the usual, warm p99 is 2.1 s and cold 7.9 s. The links stay full, and nothing is dropped.
