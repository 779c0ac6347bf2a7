# A client kept a stand-in after its guard was valid again

Found by a model that ran the tests from outside before release 0.4. It is open.

## How it showed

A guard was rejected, and then let back in. In the first list that gave it `Valid` again, all 200 paths still began at its stand-in. That happened in one run of two, on a busy machine.

## Cause

It was not traced. The fault may be the client's, or the test's, which waits only for `Valid`.

## Fix

None was tried.

## Test

`test_a_guard_that_is_unusable_has_one_stand_in_and_is_used_again_when_back`, in `checker/outside/test_embedding.py`, shows it by chance. CI doesn't run it.
