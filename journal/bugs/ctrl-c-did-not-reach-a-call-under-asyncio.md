# Ctrl-C didn't reach a Python call under asyncio

**Found by** a model that checked the manual's assumptions.

**How it shows.** `asyncio.run` waits for the thread of `asyncio.to_thread(client.list_after)`, until a list comes.

**Cause.** Only the coroutine is cancelled, and Python tells its thread nothing.

**What was weighed.** The method could note the running task as it is looked up, and end once that is cancelled. That misses a call in a lambda, and would cut a shielded `flush` short. Ending every thread's call at Ctrl-C would break programs that handle it. Methods that can be awaited would cure it, and would be a new interface.

**What was built, and not kept.** A waiting call found its executor's future in its thread's stack, and ended once that was cancelled and the loop was shutting down. The test below then passed. But with no Ctrl-C at all, a `refresh` and `flush` that had outlasted an `asyncio.wait_for` were cut short in silence at the program's end, where they now finish. It also rested on four private names of CPython.

**Fix.** A call on one of `asyncio`'s threads ends if the main thread is handling `KeyboardInterrupt` and is inside `Runner.close`. So nothing is cut short without a Ctrl-C, nor in a program that catches it and runs another loop. `flush` and `import_list` always finish. It uses two documented functions of `sys`, and the threads' name. If those change, the call merely waits as it did.

**Tests.** `test_ctrl_c_ends_a_call_whose_client_outlives_its_coroutine` was expected to fail, and passes. `test_a_loop_that_runs_in_the_handler_of_ctrl_c_has_its_calls_waited_for` has the other side.
