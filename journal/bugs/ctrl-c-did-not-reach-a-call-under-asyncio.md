# Ctrl-C didn't reach a Python call under asyncio

**Found by** a model that checked the manual's assumptions.

**How it shows.** `asyncio.run` waits for the thread of `asyncio.to_thread(client.list_after)`, until a list comes.

**Cause.** Only the coroutine is cancelled, and Python tells its thread nothing.

**What was weighed.** The method could note the running task as it is looked up, and end once that is cancelled. That misses a call in a lambda, and would cut a shielded `flush` short. Ending every thread's call at Ctrl-C would break programs that handle it. Methods that can be awaited would cure it, and would be a new interface.

**What was built, and not kept.** A waiting call found its executor's future in its thread's stack, and ended once that was cancelled and the loop was shutting down. The test below then passed. But with no Ctrl-C at all, a `refresh` and `flush` that had outlasted an `asyncio.wait_for` were cut short in silence at the program's end, where they now finish. It also rested on four private names of CPython.

**What was done.** The manual says to close the client in the coroutine, which ends the call.

**Tests.** `test_ctrl_c_ends_a_call_whose_coroutine_closes_the_client` passes. `test_ctrl_c_ends_a_call_whose_client_outlives_its_coroutine` is expected to fail.
