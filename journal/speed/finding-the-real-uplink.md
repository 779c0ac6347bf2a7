# Finding the real uplink

A [later gauge](a-cache-that-heeds-its-losses.md) has taken its place.

## The problem

A cache that states more than its link carries builds its queue in the network. On a link with a quarter of the stated rate and a
buffer of 100 ms (`bench/one_cache.py uplink`), a delta beside 64 downloads waited about 200 ms, against 1 ms when paced rightly.

## Where the signal comes from

| Option | Verdict |
|---|---|
| Timing probes to other caches | Precise, and blind to slow clients. But it sees only a bottleneck that traffic to servers shares, which the lab's links don't model. Not built |
| Counting questions that are sent again | Nearly free, but anyone can fake it, and it misses streams. Not built |
| Loss or delay on downloads, by vote | A crowd of slow clients looks the same, and each cut leaves them as troubled. Not built |
| The shortest handshake of a round, and loss on downloads that have added no delay themselves | Built (7be4e72). Both come before a client's own link is full |

The kernel is asked by netlink about single connections. That needs no unsafe code, and works after the close.

## What was wrong

| Version | Fault, and how it showed |
|---|---|
| Sampling a download once it flowed (never committed) | Its handshake was as old as its wait in the queue, 2 s. The pace overshot to 136% of the link. Handshakes are now sampled when the head goes |
| A fixed margin of 25 ms (7be4e72) | With clients 30 to 250 ms away, the nearest of 16 is that much further than usual in one round in seven. On 40 separate machines, sound caches fell to 8% of their capacity in four periods |
| A margin that grows with the clients' spread, and gentler cuts (70abcd2) | On the slow link it used up its five cuts before any had bound, undid them, and gave up, in three runs of three. On separate machines it still cut 35 of 40 sound caches, and cold p99 went from 2.5 to 7.6 s in three periods |

I had tested only on a link that really was slow, and on a model whose clients never changed. The cause on sound links was the end of
each herd: only distant clients are still connecting, which looks like a queue, and the next herd's near ones seemed to prove the cut right.
A herd of one period can't show that.

A wrong cut costs far more than a missed one, so the rules now lean that way (009c6b5). An ebbing load isn't judged. A rate carried
cleanly for five rounds is a floor. A cut is kept only if the signs go while the pace still binds. Each quiet spell raises the pace by a fifth.
On the separate machines, no cache was then cut (d748ea7).

At first "ebbing" meant well below the herd's peak, which hid the slow link too, as the kernel's buffers take a first burst at full
pace. It now means below the last round (675614d). The slow link is then found in 4 s and kept 72 to 94% full, with the delta's wait back at 1 to 2 ms (one run,
on a busy machine).

The price is that a cache that really is slow starts each herd too fast, and finds its rate again.

## Slow links recover slowly

All of that was tuned at 100 Mbit/s. In an overloaded herd on thinner links, a trace of the rounds showed two more faults (8a12a4f).

- One peer on the same machine set the round trip of an empty link to 9 µs, for good. Every later round then looked a little
  queued, and a cache that had been cut once only went lower. The nearest eighth of a round no longer counts for that.
- The pace rose by 1.5% for each 16 new connections, which on 10 Mbit/s is 2 s. While a long queue drained there were none, and a sound
  cache stayed at a third of its rate. Steps now go by time, and losses alone can make a round.

The first version of that also sped up at every step. On a link that really was slow it overshot to twice the rate, and deltas waited
200 ms again in two windows of 16. It now speeds up once a round, past the rate that the link is known to carry (4559dc8): 78 to 113% of
the link. The pace still saws, since testing for more means filling the queue. A delta's median wait over 3 s is between 1 and 104 ms.

A false lead: nine warnings of a link at about a tenth came from the authorities, which share one link in the lab. They were right.

A herd of 5 s is about as long as the search. In `overstated.toml`, halved, only 6, 1 and 1 of 40 caches had logged a finding by its end,
and the links dropped 5 to 8% as many bytes as they carried (6c65837). The warm p99 was 0.69 to 0.90 s. One such cache through three herds gave 0.36 s,
and then 0.26 s twice.
