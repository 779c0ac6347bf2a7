# Weight that is earned

## The problem

1,536 new relays on three /64s took 61% of guard weight and 86% of exit weight beside 1,000 honest ones, on their own word, and
2,048 caches that served nothing took 91% of capacity. The thresholds counted heads, so the crowd set its own bar.

## Where the rules live

In each authority's opinion, not in the merge (1727b5b). The merge can't tell a measured weight from a claimed one, and an
opinion can change without a new merge version. For the median to be steady, honest authorities must reach the same number, so
the caps use only the parent and the uploads, never an authority's own probes of who is running.

## Choices

These were reasoned through, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When is a network new? | By height: authorities may run for weeks before a relay comes | Four documents from the oldest listed relay. Those founders count as old, or a new network has no guard for eight days |
| A share of what? | Of all weight: a position can hold a tenth of it. Of the others' listed weight: on eight equal ranges each caps the others, and all sink to nothing | Of each position, found by repeating the cap twelve times. Old entries keep what the median range asks for |
| Who gives way in a full range? | All alike: a newcomer could then shrink an old neighbour at a large hosting provider | The young |
| How does a capped weight follow the totals? | Exactly: every weight of the range changes in every delta | It aims 15% low and stays within 30% |
| How does age count? | Linearly: a new weight in each of 168 deltas | Nine doublings |

A cache's test download is a client's own request, decoded and verified. The same bytes from another cache are known by their
digest, so 400 caches cost a few decodings. It can't catch a cache that serves only the authorities.

Two ways round it were found later (6c3e4c8). Only listed addresses are tested, and an untested cache kept its capacity, so one that
changed its port before every vote kept it for ever. And a crowd that stopped serving together outnumbered the rest, which an
authority took for its own failure. A cache now has no capacity at an untested address, and failures are counted by weight.

[Another entry](../speed/figures-of-earlier-releases.md#what-one-party-gets) has what each crowd gets.
