# An agent whose clock is fast is blind after a voiding

Overtaken: the open case is fixed, since [only the authorities settle the time](only-the-authorities-settle-the-time.md).

Found by a model that tested the fixes to the client and the agent.

## How it showed

The agent's clock was five minutes fast, at a period of 3 s. The authorities ran 12 periods ahead, were set right, and voided those periods. The agent then called every true list expired, and ran on with a retired key. Its uploads still worked.

## Cause

The agent corrects its clock by the servers, and so followed them ahead. Its client then saw no lead of the proven time over that clock, and so [didn't doubt it](a-client-kept-a-false-proven-time.md). Afterwards it dropped each server's right time as earlier than the proven one.

## Fix

As the finder planned, the client asks its witnesses about the proven time when most servers of a download fall short of it. Once they deny it, the servers' times count again, the agent corrects its clock, and the void lists go.

The dispute is heard only while a list is overdue, so that a cache can't make one late by a poll that waits for a silent witness. It is heard once a period.

## Test

`a_client_whose_clock_followed_the_authorities_ahead_gets_the_true_list_after_a_voiding` and `servers_that_dispute_a_true_time_cost_each_authority_one_question_a_period`. The finder's script failed before the fix and passed after it, on real processes. It took two minutes, and these tests replace it.

## Cost

While a list is overdue, lying servers can make a client ask its witnesses the time once a period. If some of those lie too, it asks the authorities as well. The agent may need two periods to recover.

## Two fallbacks with wrong clocks

Another model found on real processes that the fix was incomplete. Of three fallbacks, one was 185 s fast and one 100 s slow. The agent logged every period that a list was signed early, but kept it, and ran on with a retired key.

`Clock::diagnose` dropped the slow answer, which the proven time rules out, and still looked for a majority of three among the other two. So the fast fallback set the agent's clock, and no client goes back beyond its own clock.

This is open. One fix was tried: an answer that is ruled out counted as an earlier one, though its time was never taken. On the client's rig, the case still failed in 13 of 60 runs, and one with two slow fallbacks in 1 of 60, so it was undone. Why they failed is not known. Perhaps a download does not always hear all three fallbacks.

Two fast fallbacks have the same effect, with or without that change. `two_fast_fallbacks_do_not_keep_such_a_client_on_a_void_list` shows it, and is expected to fail. The agent would have to prefer the authorities' sealed time to the servers' majority, and keep to it, or the next download would undo the correction.
