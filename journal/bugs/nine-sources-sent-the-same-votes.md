# Nine sources sent an archive the same votes

**Found by** a tester, a model, on the unchanged programs. Release 0.5 didn't have it.

**How it showed.** At 2 Mbit/s an archive ran seven to nine downloads of one item, and fell ever further behind. A liar that was asked first delayed votes by twelve periods.

**Cause.** [The head start](an-archive-on-a-slow-link-got-no-votes.md) lapsed if the first bytes took longer than a quarter of a tick, as they do on a full link. Then all joined, and kept the link full.

**Fix.** `follow/turns.rs` in the archive has the rule, and [the manual](../../docs/archive.md#what-it-keeps) describes it. Of all that were asked, the first to answer goes on. Others join one at a time, at doubling waits, and give way again if they are no faster.
A wait is at least twice what that source's own last download took, so a backlog on a slow link draws no copies. A reply's time limit grows by the same measure, or nine downloads of different items could all miss it for ever. That part was reasoned, and has no test.

**What failed.** A fixed bound must be three, for two liars, and would need three times the link. It wasn't built. A first version never had a joiner give way. It kept up on real processes, but took 420 s for the first votes at 1 Mbit/s, and missed the simulated test's bound.

**Test.** `follow/progress/tests/link.rs` simulates nine sources behind one link. Five of its tests were run on the former rule, and all failed. `a_liar_that_sends_as_fast_as_anyone_keeps_nobody_out_for_half_the_time_left` has the liar who matches each joiner's speed.

On real processes, with 8,000 simulated relays, periods of 10 s and a shaped loopback link for each archive:

| Link | Build | Lists with votes | The first votes, of 5 to 6 MB, came after |
|---|---|---|---|
| 2 Mbit/s | Before the fix | 27 of 62 | 257 s |
| 2 Mbit/s | Fixed; release 0.5 | 61; 62 of 62 | 94 s; 64 s |
| 1 Mbit/s | The same | 61; 61 of 62 | 222 s; 120 s |
| 0.7 Mbit/s | The same | 47; 57 of 62 | Still coming; 168 s |
| 0.7 Mbit/s, in a longer run | The same | 102 of 109, and gaining; 95 of 110 | 686 s; 230 s |

Very large votes still come later than with 0.5, since they share the link with up to eight other items. A reply that has begun outlasts the item's expiry, but if its connection then breaks, the votes are lost.

**Cost.** Two liars who are asked first and trickle delay votes by under five periods, in simulation. On a nearly full link, liars who send as fast as honest sources can make that 22 of the 48. Votes that have less time left than a few downloads take can still be lost to a liar, since the honest sources are busy with the next ones. That ended once [votes were kept for longer](../design/votes-are-kept-as-long-as-their-lists.md).
