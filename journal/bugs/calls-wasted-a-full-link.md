# Calling sources away wasted a full link

**Found by** a model that read [the fix against trickling liars](a-new-archive-let-the-oldest-votes-expire.md). All figures are simulated, with nine honest sources, and a new archive that starts a week behind.

**A wrong first answer.** With even shares of the link, the same number of votes were lost with and without calls, at six loads from 0.95 to 1.2. But sources at different distances don't share a link evenly.

**Cause.** An honest source with a quarter of another's speed looked like a liar. So each of its downloads was fetched again by a source that threw away its own, and on a nearly full link later votes expired.

Each cell has how many of the first 250 lists' votes never came. The heads give the fastest source's share as a multiple of the slowest's, and the load.

| Rule | 10, 0.98 | 20, 0.95 | 20, 0.98 | Against liars that trickle |
|---|---|---|---|---|
| No calls | 0 | 0 | 0 | Two cost two lists' votes |
| Calls, as they were | 2 | 3 | 8 | None are lost |
| None within twice the time of the source's longest recent download | 0 | 0 | 0 | Two were lost, since a liar's own trickling buys it time |
| None within twice the time of its last whole download (chosen) | 0 | 0 | 1 | None are lost |

A liar can earn that patience by sending true votes slowly once. It gains no more by that than by keeping pace, which it could already.

**Tests.** `sources_that_are_always_slow_cost_a_new_archive_no_votes`. A source that has yet to finish a download can't be told from a liar, so `a_very_slow_source_costs_a_new_archive_no_votes_with_a_fiftieth_to_spare` is expected to fail.
