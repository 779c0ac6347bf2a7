# A client kept a stand-in after its guard was valid again

Found by a model that ran the tests from outside before release 0.4. The test was at fault.

## How it showed

A guard was rejected, and then let back in. In the first list that gave it `Valid` again, all 200 paths still began at its stand-in. That happened in one run of two, on a busy machine.

## Cause

The test waited only for `Valid`, but a path needs `Running` and `Guard` too. The lists of the failed run weren't examined, so the cause was staged on real processes.

| The rejected guard | In the first list with `Valid` again |
|---|---|
| Answered every probe | 16 of 16 clients went back to it |
| Had its port blocked | It lacked `Running`. The client rightly kept its stand-in, and the test failed just as it had |

## Fix

The first idea was to wait for all three flags. With the port blocked for a few periods, that timed out after a minute. In so young a network, a relay that has missed probes loses `Guard` as soon as it runs again.

The test now follows four clients. In the first list with `Valid`, each must use its guard if and only if that has all three flags, and at least one must have them. Stand-ins are judged in the same way. The client is unchanged.

## Test

`test_a_guard_that_is_unusable_has_one_stand_in_and_is_used_again_when_back`, in `checker/outside/test_embedding.py`, passed with and without one guard's port blocked. CI doesn't run it.
