# A fetch under Wine sometimes crashed as it exited

**Found by** CI, where the first `fetch` of `.ci/systems` printed its result, and its Wine process then died of a segmentation fault.

**How it showed.** With 16 side by side, 11 of 1,013 cold fetches did so, and 7 of 640 in a second trial. None of 1,832 runs of `--version` did.

**Cause.** Wine's trace of threads ended alike in each crash that was read: the runtime's two idle threads were in their last steps as the process exited. `shutdown_background` wakes such threads to end, and doesn't wait for them, so every exit ran that race. The fault itself is inside Wine, and real Windows wasn't tried.

**Fix.** A command waits up to 250 ms for its runtime's threads. Idle ones end at once, so only a thread that is busy or hangs costs that time. Afterwards none of 2,400 fetches crashed. The C library's example, which was left as it is, crashed in none of 1,120 runs.

**Test.** `idle_threads_have_ended_before_the_program_does`, in `crates/lanternway/src/runtime.rs`.
