# An agent whose clock is fast is blind after a voiding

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
