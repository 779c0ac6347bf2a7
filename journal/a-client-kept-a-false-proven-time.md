# A running client kept a false proven time

Found by a model that tested the operator's tools by the manual.

## How it showed

Six authorities ran 2.5 periods ahead, and were set right. A client with a right clock took one of their lists, and from then on called each fresh list stale and used it before its period. One that was paused until a list of the far future was past refused every true list as expired.

## Cause

The time that a list proves runs on with the monotonic clock, so it is a lasting offset. Only giving up a list cleared it, and a list was doubted only while it was over two periods ahead.

## Fix

The proven time is in doubt while it is more than a skew ahead of the machine's clock. The witnesses are asked, and it is forgotten if they say that it hasn't come yet. That takes the same majority, and the same seals, as [giving up a list](two-liars-set-a-slow-clock-back.md). The lists stay.

Asking whether they agree with the machine's clock was rejected on paper. That allows a period either way, so honest witnesses would take a true proof from a clock that is most of a period slow.

The proof now runs on tokio's clock. On the standard one it stood still in tests with virtual time, so none of them could show this.

## Test

`a_running_client_switches_at_the_top_again_after_a_list_that_was_signed_early`, `a_client_that_was_away_until_a_list_of_the_far_future_was_past_gets_the_true_one`, and `two_liars_do_not_take_the_proven_time_from_a_client_with_a_slow_clock`.

## Cost

A client whose clock is slow by about half a period or more asks its witnesses the time once a period, and at each `fetch`. Before, that began at about two periods. One that has switched to an early list has none in use until that list's period begins.

## What remains

With `--from`, the false time lasts until a restart. Such a client sees the same as one with a slow clock whose one server echoes that clock, and that one must not be set back.

It also lasts while the machine's own clock is over two periods slow, since the witnesses are then asked about that clock. The plan is to ask them about the proven time too, once they have denied the clock.

`a_client_with_one_server_gives_up_the_time_of_a_list_that_was_signed_early` and `a_client_whose_clock_is_three_periods_slow_gives_up_the_time_of_a_list_that_was_signed_early` are expected to fail. Both clients are still 1.6 periods ahead six periods later.
