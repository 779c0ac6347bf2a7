# Paths that can be built

## Guards

A client stored three usable guards, and drew more only when the *list* said that one was down. An app that couldn't reach those
three had no path for months.

| Option | Why not |
|---|---|
| Draw another when `path_avoiding` runs out | A `Directory` is an immutable value, and its caller may be synchronous. The new guard would be used before it was saved, so a process that is killed and restarted would try a new one each time, without bound |
| Derive further guards from a stored seed | Stable across restarts, but the guards tried are not recorded, so nothing counts them against the 16 |
| **Draw all 16 at once** | Chosen. A guard learns nothing until it is used, and the stored format is unchanged |

Drawing early has a cost. All 16 age together, so a spare would take over with little life left, and the client would change guards
more often. The first answer was that spares don't age. That is worse: a spare could wait 20 months, and those still running by then are
disproportionately an attacker's. So spares age, and one that moves into the first three starts a new lifetime.

The first test of `Reach` found that a client which had been on an IPv6-only network then tried 29 guards at home. The bound now
applies where guards are used, and not only where they are drawn.

## BadExit

The flag turned a guard-and-exit into a plain guard, with a plain guard's share. Barring it from the first hop alone would hand
that weight to the middle, where it also had none before. So it gives the middle the least share of any kind, and the rest to nobody.

## Exits without the flag

Tor gives such a relay an exit's share for the ports that it allows, and so do we. That opened a hole of our own: the cap on a range's
share of the exits counted only relays that earn `Exit`, so `accept:443` would have escaped it. The cap now counts any policy that allows a port.

## SIGPIPE

Only vectored writes raise it, and only when a reset arrives between the client's last read and its write. The first two test proxies
never hit that gap, and passed without the fix. The third sweeps its delay from 0 to 200 µs, and killed the unfixed library in
three runs of three. Turning vectored writes off would have fixed this one call; blocking the signal on the library's threads fixes any.
