# Two clients spoilt each other's saves

**Found by** CI, on overloaded cores.

**How it showed.** Two Node clients shared a folder whose stall ended for both at once. One's `flush` failed with "another client wrote it at the same time".

**Cause.** WebAssembly has no lock, so each writer cancels the other's drafts. Two in step can both lose, and a save had three tries. I read that from the code, and didn't see the race again.

**Fix.** A save has sixteen tries. A random pause would be surer, but WebAssembly can't sleep there. Whoever waits for a save has a time limit of its own.

**Test.** `a_save_that_is_overtaken_six_times_still_ends_well`, which failed before with the same message.
