# One mirror held a client in the search for a later list

**Found by** a tester, a model, on real processes. Release 0.5 doesn't have it.

**How it showed.** A mirror gave a true list under a fast `Date`, and then trickled a later one that didn't exist. The client asked its healthy servers once, and its list expired while it waited. In simulation that took 20 minutes.

**Cause.** The search first cut off any mirror after about 32 s, which left a slow clock on a slow link with an old list. The fix for that cut off none.

**Fix.** A liar's bytes look like a slow mirror's until the last has come, so progress can't decide. The other sources can. Once one that has kept up lacks the list, and doesn't say that its period has begun, a mirror has the time that it has in a poll.

Ending the search when the client's own clock makes the next list due was considered. That would hold `fetch` for up to a period, and cut off honest mirrors by chance.

**Cost.** An outdated mirror without a `Date`, or a liar, can have a slow mirror cut off after 32 s. The next download resumes its snapshot.

**Tests.** `a_fast_date_and_a_trickle_keep_nobody_from_a_sound_source` failed before. `the_search_for_a_later_list_cuts_off_no_slow_mirror` fails under the first rule.

## The same mistake elsewhere

In any download, a source that had failed was not asked again until all others had ended. So a trickling mirror and a moment's outage kept a client from its servers for up to ten minutes. Each party that has ended is now asked again every 30 s, which a blocked client with a slow mirror pays for with more attempts to connect. `a_trickle_keeps_nobody_from_a_source_that_is_back` failed before.

My first further polls paused from the end of a visit, which would have told a mirror how long its deltas took to apply. They now keep a fixed beat. `the_time_of_a_further_poll_does_not_show_how_long_the_last_took` failed before.
