# Late lists

Polls are now the fallback, since [guards call](guards-call-when-a-late-list-comes.md).

## The problem

Until a late list has reached everyone, two lists are in use. In 0.1 a client that missed doubled its pause up to half a
period, so a list that came 19 s late took 12 s more to reach 99%. At a period of an hour that would be up to 30 minutes.

## Options

| | Verdict |
|---|---|
| Hold a request open until the list comes, as caches do | Not built. It is 5,000 sockets a cache, and then all are answered in one instant |
| Poll often, asking every guard and witness each time (63fe7fb) | 13.9 and 10.9 s [on separate machines](rehearsing-the-sealed-herd.md), at 25 to 28 requests a client. It swamped the authorities |
| Poll one guard, and ask the witnesses two at a time, each once a period (a69abc3) | Kept. 4.0 s there, at 14 requests. On one machine, shrunk four times, 4.2 s (d59624c) |

## The rule

Backing off is for servers that don't answer. A cache that says "nothing newer" has room, and one more such answer costs it a
short datagram. So the poll stays at a fifteenth of the period, and at most 90 s. That limit is what bounds the split at a period
of an hour; it has not been measured there.

Three guards take turns, so that one stale guard costs one poll.

## What it costs

An outage brings 22 requests a client each period of a minute, where 0.1 made at most 10.
