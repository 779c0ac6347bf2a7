# An agent with a clock before the genesis slept for decades

**Found by** a model that tested the agent and running clients. Release 0.3 didn't have it.

**How it showed.** A host booted with its clock in 2000 and a new onion key. Its agent put the next try off until the genesis, and setting the clock right didn't wake it.

**Cause.** While an old onion key was listed, the agent paused until the end of the next round, with no limit.

**Fix.** That pause went when [a relay could disown its old key](a-silent-authority-keeps-an-old-key-running.md). The pauses that are left are a quarter of a period after a failure, and 24 periods and the rest of a round when authorities ask for a wait.

**Test.** `no_pause_lasts_until_a_genesis_that_is_decades_away_by_this_clock`. It was written after the fix.
