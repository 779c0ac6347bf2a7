# An agent whose clock is fast is blind after a voiding

Found by a model that tested the fixes to the client and the agent.

## How it showed

The agent's clock was five minutes fast, at a period of 3 s. The authorities ran 12 periods ahead, were set right, and voided those periods. The agent then called every true list expired, and ran on with a retired key. Its uploads still worked.

## Cause

The agent corrects its clock by the servers, and so followed them ahead. Its client then saw no lead of the proven time over that clock, and so [didn't doubt it](a-client-kept-a-false-proven-time.md). Afterwards it dropped each server's right time as earlier than the proven one.

## Fix

Open, and not yet attempted. The finder's plan is to ask the witnesses about the proven time whenever the servers' times fall short of it. That should also end the case of a client whose clock is over two periods slow.

## Test

`fast_agent_after_a_voiding.py` is expected to fail, and its control passes.
