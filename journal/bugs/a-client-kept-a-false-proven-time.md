# A running client kept a false proven time

Overtaken in part: now [only the authorities settle the time](only-the-authorities-settle-the-time.md).

Found by a model that tested the operator's tools by the manual.

## How it showed

Six authorities ran 2.5 periods ahead, and were set right. A client with a right clock took one of their lists, and from then on called each fresh list stale and used it before its period. One that was paused until a list of the far future was past refused every true list as expired.

## Cause

The time that a list proves runs on with the monotonic clock, so it is a lasting offset. Only giving up a list cleared it, and a list was doubted only while it was over two periods ahead.

## Fix

The proven time is in doubt while it is more than a skew ahead of the machine's clock, or [servers dispute it](a-fast-agent-is-blind-after-a-voiding.md). The witnesses are asked whether it has come. Going back takes the same majority, and the same seals, as [giving up a list](two-liars-set-a-slow-clock-back.md).

Asking whether they agree with the machine's clock was rejected on paper. That allows a period either way, so honest witnesses would take a true proof from a clock that is most of a period slow.

The first fix still asked that about a list of the far future, so a clock over two periods slow kept the false time. The plan was to ask about the proven time as well, and then forget it. That was wrong: a client that is a day slow would wait a day for the list that it holds, and then use it.
So there is now one question, whether a time has come, and the client goes back only to the latest clock among the witnesses that it takes. Lists are judged by that time too, so a slow client now refuses or gives up a list of the far future, which it used to keep.

A liar could then pick the time, by denying the false one by a second. So the authorities are asked unless more deniers than `liars` agree among themselves, and the sealed answers must bear out the new time.

The proof and the servers' times run on tokio's clock. On the standard one they stood still in tests with virtual time, so none of them could show this.

## Test

`a_running_client_switches_at_the_top_again_after_a_list_that_was_signed_early`, `a_client_that_was_away_until_a_list_of_the_far_future_was_past_gets_the_true_one`, and `two_liars_do_not_take_the_proven_time_from_a_client_with_a_slow_clock`.

For slow clocks: `a_client_whose_clock_is_three_periods_slow_gives_up_the_time_of_a_list_that_was_signed_early`, `a_client_with_a_slow_clock_goes_back_only_to_the_witnesses_time_and_keeps_following`, `a_cache_does_not_give_a_client_with_a_slow_clock_a_list_of_the_far_future`,
`two_liars_do_not_choose_the_time_that_replaces_a_false_one` and `the_path_does_not_choose_the_time_that_replaces_a_false_one`.

## Cost

A client whose clock is slow by about half a period or more asks its witnesses the time once a period, and at each `fetch`. Before, that began at about two periods. One that has switched to an early list has none in use until that list's period begins.

Whoever can forge the witnesses' word, as the path can in a network without sealing keys, no longer needs to know a slow clock to make its client drop a list. No client goes back beyond its own clock.

## What remains

With `--from`, the false time lasts until a restart, and no rule can end it. Take two clients that get list 102 when their clocks show period 100:

1. The clock is right, the list was signed early, and the server is honest.
2. The clock is two periods slow, the list is true, and the server echoes that clock and passes on each later list two periods late.

Both get the same bytes at the same readings of their clocks, for ever. The first should go back to its clock. If the second does, one cache has set it back, and it calls stale lists fresh. Only another server could tell them apart, and `--from` promises that none is asked.

It was tried all the same, with the one server as the witness. That cured the first client, and `one_server_that_echoes_a_slow_clock_does_not_pass_off_late_lists_as_fresh`, which plays the second, failed. So it was undone, and
`a_client_with_one_server_gives_up_the_time_of_a_list_that_was_signed_early` is expected to fail.
