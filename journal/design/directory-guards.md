# Directory guards, and their bound

## The problem

Release 0.1 drew a cache for each refresh. With 400 equal caches and a period of an hour, a client showed its address to
about 23 in a day and 137 in a week. Whoever ran a few caches learnt most users' addresses. Tor's proposal 207 keeps a few
stored guards instead. The hard part is what to do when they fail, since every way round a bad guard is also a way for a bad
guard to make the client wander.

## Options

None of the rejected ones was built: each breaks the bound by construction.

| When a guard refuses, lags or is silent | Why not |
|---|---|
| Draw another cache, as 0.1 did | In the herd one client in eight is refused, so it would meet a new cache every few periods with no attacker at all |
| Follow the guard's hints | The guard then picks who sees the client |
| Replace a guard after some failures | Anyone on the path can cause failures, and so force new draws until one is theirs |
| Ask only the guards | Four bad guards, or a path that blocks them, hold the client on an old list, which singles it out |

## The choice

A stored sample of at most eight, of which a download may ask four (63fe7fb). Only age takes a guard out: 720 to 1,440
periods, counted in signed lists so that a wrong clock ends none early. Past the guards come *witnesses*, the servers of the
network file, which every client meets on its first day anyway. A new guard joins only if one has left the list, or if all
four withheld a list that a witness had. Refusals don't count for that, since in a rush every cache is busy.

Four and not three, because a refusal should be followed at once by another guard and not by a fallback: there are ten times
fewer of those, and cold clients need them. Whoever delivered is asked first next time, so a crowded guard loses its clients.

`crates/client/tests/client/guards.rs` holds the bounds in virtual time: one cache over 100 calm periods, or two on streams,
where the spare connection shows the client to its second guard; and no more than the sample and the witnesses when guards lie.

## What it costs

A long delta can go only to the shortest of four queues, where a cold client chooses among eight. A client whose guards are
all small stays on small caches. And a cold start is still seen by up to twelve servers, because four fallbacks can't carry the
snapshots of forty caches' clients.
