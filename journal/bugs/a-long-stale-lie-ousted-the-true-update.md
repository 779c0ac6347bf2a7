# A long stale lie ousted the true update

**Found by** a model that ran [the search over lies](../design/dealing-blocks-search.patch) and traced its worst mixes. All figures are simulated.

A cold client on a link of 100 kbit/s had one honest fallback. The other servers offered an older list of 16 MB, and sent it steadily. The client had no list when it gave up after ten minutes, where the true one needs 40 s.

The liars outvote the honest fallback, so their list is fetched as a reserve. It should then yield to the shorter update. Two things went wrong.

1. **A liar's rate was measured at twice the link's,** since it sent in bursts. Beside that the true update seemed to hold back, and lost its claim on the link. No source now counts as quicker than the link has ever been.
2. **The true update was dismissed as hopeless after 30 s,** though it was the client's own trials of the liars that had slowed it. An update that others yield to is now kept. It is the shortest on offer, and holds its claim only while the link stays busy.

| Of 40 runs, with round trips of 10 to 1,800 ms | Never finish | The slowest of the rest |
|---|---|---|
| Before | 18 | 59 s |
| The first change alone | 2 | 59 s |
| The second alone | 8 | 65 s |
| Both | 0 | 65 s |

The test is `a_long_stale_lie_does_not_oust_the_one_true_update_from_a_slow_link`. Of the search's first 6,000 mixes, one now ends without the wanted list where five did, and 41 take over a minute where 48 did. None is a tenth slower, and no more servers see the clients.

## What failed

| Tried, on 3,000 mixes and with the first change | Result |
|---|---|
| A claim whenever the link is near its peak rate | A trickle of a short lie then held it: 34 mixes over a minute, from 23 |
| Starting no longer rival while the link is near its peak | 22 over a minute. It wasn't kept, since by reasoning a liar that spaces its packets evenly sets that peak itself, and the true update would never start |

## What remains

- That one is mix 1025, where stale servers stand beside liars that claim the next period. The client fetches the stale list and stops after 79 s. Why it left the true update wasn't traced.
- The other worst mixes that I read are the terms for which a client believes lines and starved streams, 30 and 60 s, before it shows itself to more servers.
- In `most-caches-hostile`, two of eight slow cold starts idled for 3 s. Liars' trickles had made the link look thin, and its one seat went to a dead cache. Giving no such grace to a source that never answered took the last period's cold p99 from 5.4, 4.5 and 5.0 to 4.9, 4.6 and 5.1. Forgetting the link's rate after a false block gave 5.2, 4.4 and 5.2. Both are within the noise, and neither was kept.
