# Hedging without choking a slow link

## The problem

A silent or trickling cache must be left within about a second, so the client asks a second cache when the first is overdue.
But on one connection, a slow cache and a slow link of the client's own look alike.

## What failed

The first version (91fe8ec) excused a slow body while all connections together brought 24 KiB a second, and hedged everything
else. It passed every test with bad caches, because those tests had fast clients. The model described in
[spreading-cold-starts.md](spreading-cold-starts.md), with a slow last link, showed the fault: ranges that waited behind each other in the client's
own queue were hedged, the hedges lengthened the queue, and connections were closed as silent.

| Cold start of 680 kB | Least possible | First version, 192 KiB ranges | Now (4d6dff2) |
|---|---|---|---|
| 250 kbit/s | 22 s | 45 s, 1,318 kB | 22 s, 680 kB |
| 100 kbit/s | 54 s | never finished | 67 s, 739 kB |

At 56 kbit/s it took 152 s at the median and sometimes started over, and at 30 kbit/s the model's run did not end: four
initial windows alone fill such a link for longer than the 10 s that a connection may be silent.

## The rule now

While anything flows, a hedge is an experiment. Experiments are spaced at doubling intervals, one that falls behind is
dropped, and one that delivers promptly proves that the link has room and resets the spacing. While nothing flows, hedges are
not held back, so the silent cache costs what it did: with the busiest 5% silent, warm p99 is 1.40 s before and after.

A lower fixed rate was the simpler cure. I didn't build it, since a bad cache can then hold a client by trickling just above it.

## Hints need an account

A hint is worth what its giver is worth, so a giver has credit for three failures. A test with sixteen bad caches behind one
fallback found three ways round that:

- Each hinted cache gave hints of its own, with fresh credit. Those now go to the first giver's account.
- A corrupt cache earned a credit by delivering, and lost only one when its bytes were refused.
- A trickling hedge that was dropped was not marked, and was asked again for the next range.

The lab then showed cold starts of 10 s behind three fallbacks with dead hints. Patience doubles with each silent cache, in case
the client's own path is slow, and it never shrank. Any answer now resets it. That was not enough, so a giver none of
whose hints has answered now has credit for one failure only (b3d36be).

## Too long a reply

A cache can answer a warm client with an endless body. A limit derived from the document held would refuse an honest list that
has grown a lot. Racing such a reply against a second cache was not enough: on a fast link the endless body was always
ready, and was polled first, so its rival never ran. Now a reply with no length, or a delta over 2 MiB, is left unread while up to three
other caches are asked (b3d36be). The hard limit stays the codec's.
