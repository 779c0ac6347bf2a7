# Flows of datagrams that die slow a first download

**Found by** a tester, a model, as a lead.

**How it shows.** A router passes the start of each flow, and drops the rest. In simulation at 8 Mbit/s, with 16 kB passed, a first download takes 9.6 s where it otherwise takes 1.5 s. All 180 simulated downloads, at three rates and three lengths, got their list.

**Cause.** A cache is asked by stream only once a pull from it has brought nothing at all. Each new flow brings something.

**What failed.** To turn to a stream at that one cache, if it vouches, after any late pull changed no time. To do so at every cache cut 9.6 s to 2.2 s. But one liar could then turn a client to streams everywhere, and it broke `tries_are_bounded_when_every_cache_is_bad` and `a_failed_or_false_range_alone_is_fetched_again_and_no_honest_cache_is_blamed`. Neither change was kept.

**Test.** `a_cold_start_turns_to_streams_where_each_flow_of_datagrams_dies` is expected to fail.

**Fixed** in 1de17524, by the link's carrier and not by the scheduler, so that no liar can turn other links to streams. [The entry on carriers](../design/pulls-or-streams.md#paths-that-cut-flows) has the rule and its figures.
`where_each_flow_dies_short_streams_bring_lists_and_long_deltas` takes that test's place, on a path that cuts streams too.
