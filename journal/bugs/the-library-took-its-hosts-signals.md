# The C library's threads took the host's signals

Suspected by a model that tested caches and clients, and shown by the one that fixed it.

## How it showed

A host blocked SIGTERM after `lanternway_open`, to take it with `sigwait`, and was killed by it.

## Cause

A signal to a process goes to any thread that doesn't block it. The library's blocked only SIGPIPE.

## Fix

They block every signal but those that their own faults raise.

## Test

`the_librarys_threads_take_none_of_the_hosts_signals`.

## Cost

A profiler that samples by signal doesn't see those threads.
