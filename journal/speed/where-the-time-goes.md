# Where the time goes

## The questions, written before machines were borrowed

The first is [that of the grown network's tenth](the-whole-network.md#the-question-for-separate-machines).

The second is where the time goes in today's whole network, with 400 caches and 2,000,000 clients. The download has been rewritten since that was last run, and one machine holds a tenth of it.
A tenth can't show what all clients share, which is the nine authorities. `scenarios/stand-in-failures.toml` needs 411 hosts, since no host carries more than 10,000 clients or 200 Mbit/s.

The third came from the first run, whose late list swamped the fallbacks, the authorities and the generators. [Witnesses now take turns](witnesses-take-turns.md), which cures that in simulation.
Does it on real hosts, where connections and datagrams cost the kernel more than the simulation charges? That needs the same tenth again, with a fifth fewer clients on each host.
