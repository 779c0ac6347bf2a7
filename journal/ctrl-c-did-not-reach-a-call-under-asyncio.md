# Ctrl-C didn't reach a Python call under asyncio

**Found by** a model that checked the manual's assumptions.

**How it shows.** `asyncio.run` waits for the thread of `asyncio.to_thread(client.list_after)`, until a list comes.

**Cause.** Only the coroutine is cancelled, and Python tells its thread nothing.

**What was weighed.** The method could note the running task as it is looked up, and end once that is cancelled. That misses a call in a lambda, and would cut a shielded `flush` short. Ending every thread's call at Ctrl-C would break programs that handle it. Methods that can be awaited would cure it, and would be a new interface.

**What was done.** The manual says to close the client in the coroutine, which ends the call.

**Tests.** `test_ctrl_c_ends_a_call_whose_coroutine_closes_the_client` passes. `test_ctrl_c_ends_a_call_whose_client_outlives_its_coroutine` is expected to fail.
