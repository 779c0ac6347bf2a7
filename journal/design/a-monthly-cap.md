# A monthly cap on a cache's traffic

[A later entry](../bugs/caches-that-rested-together-stayed-listed.md) has the ways in which leaving took longer.

## The problem

Most rented hosts have a monthly allowance, and a cache had only a limit on its rate. At the default, strangers could make it send 33 TB a month.
A cap must hold through kills and wrong clocks. It must not take all capped caches away together, or leave one listed while it refuses.

## When to spend

| Option | Result |
|---|---|
| Spend freely, and stop until the next month | All caches that are short go at the month's end. This was only reasoned |
| A share for each 24 periods, from the cache's start | Of 400 like caches that started together and are asked for twice their caps, between 0 and 400 are listed |
| The same, from a random time of each cache's own (chosen) | Between 144 and 188 are listed |
| The same, settled on the provider's billing day | The part of a shift before that day is spent early by all alike, so they meet again. It also needs a calendar and a true clock. This was only reasoned |

The counts are from the real ledger in simulated time, in `crates/cache/src/cap/ledger/tests.rs`. There each listed cache has a fixed demand. If all caps together are less than clients need, no rule helps.

The cap bounds every span of 31 days, and only running time earns shares. So there is no billing day to configure, and no clock to trust.
The price is that a cache in steady demand uses 80% of its cap: 10% is overdraft, 5% savings, 2% slack, and one share in 32 covers the span's edge.
Without the slack, the simulated flood ended 0.7% over the cap, by one ten-minute step. With the savings, a day's traffic in one hour sent none of 400 caches at 70% of their caps to rest.

## How to leave

- Announcing a lower capacity doesn't work. Clients keep a guard for one or two months, whatever its weight.
- A farewell makes the agent stand down until it is restarted.
- Chosen: answer no probes. That needs nothing new of authorities or clients.

Leaving takes up to two and a half periods, and the cache serves meanwhile. So its pace is limited to the overdraft over that time.

We first had a resting cache upload again, so that a long rest wouldn't get it dropped. On a real network it got no receipt: an entry without `Running` is probed at each upload. We took that out.
A cache wakes in each shift unless it spends a whole share while leaving, which takes about ten times the rate that it can afford.

A client whose guard rests draws another, within its sample of eight. So capped caches bring clients nearer to that bound.

A closed cache closes its public port. The first version kept a stand-in server there, which rationed its page among other hosts. The private port does that job with no rule.

## What to count

An interface's counters include other programs, and `TCP_INFO` would cost a call for each connection. So each read, write and connection is counted with its likely headers. [Resent segments](../bugs/a-cap-missed-resent-segments.md) were added later.
We compared that with the counters of a cache's own virtual Ethernet link, over IPv4, with no loss and no segmentation offload. Each is one run.

| Traffic | Counted | On the link | Ratio |
|---|---|---|---|
| Following for three periods | 80,805 | 85,168 | 0.95 |
| 500 requests with an empty reply | 462,179 | 408,895 | 1.13 |
| 1,000 texts of 9 kB | 10,840,796 | 11,009,447 | 0.98 |
| 100 new clients | 786,269 | 772,944 | 1.02 |

## When to store

Writing ahead would let a crash loop burn the cap. Instead the ledger is written whenever it has spent more than the time since the last write has earned, and each minute.
A kill forgets that time along with the bytes, so it gains only the last second.

## On a real network

With 4 s periods, a cache under load rested three times, came back twice, and was killed in each rest. It refused none of 808 requests while listed, and no count went down.
A flooded one left the list, closed at 100.3 MB of a 1 GB cap, and stayed closed with its clock 40 days ahead.

In those runs a cache left the list within about two periods. In one other run, a cache that rested from before the founding kept `Running` for four lists. We didn't find out why.

`bench/monthly_cap.py` kills a cache with a 1 GB cap every 2.5 s under load. It closed after five kills, having counted 101.5 MB, while its client had received 93.9 MB. It stayed closed without its data folder and with its clock 40 days ahead.
