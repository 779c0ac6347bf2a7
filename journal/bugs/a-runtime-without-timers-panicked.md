# The client panicked on a Tokio runtime without timers or I/O

**Found by** the model that [made it run under any executor](../design/the-client-in-other-languages.md).

**Cause.** Any runtime that the caller had was taken to be complete.

**Fix.** The client makes one timer, and one pipe if its transport is the library's own. If Tokio panics, the library's runtime is used, as under any other executor. Always using that one would end virtual time, and so would asking for I/O on behalf of a simulated transport.

**Cost.** Tokio has no other way to ask. So its message is printed once for each thread, and a program that aborts on a panic still does. Only on Unix is a lack of I/O found. The library needs Tokio 1.49.

**Tests.** `a_runtime_without_timers_is_done_without` and `a_list_comes_whichever_driver_the_runtime_lacks`. Both failed first.
