# A save's thread took the host's signal

**Found by** a model that tested the unchanged programs.

**How it showed.** On a slow disk, a C host that had blocked SIGTERM was killed by it.

**Cause.** A save that a host's call started ran on a thread with that caller's signals, and outlasted the call.

**Fix.** The library starts each of its threads with signals blocked. The thread on which a Kotlin coroutine goes on gets its caller's signals instead, which has no test.

**Test.** Each scene of `hosts.c` checks the signals at each `pthread_create`.
