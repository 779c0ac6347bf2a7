# A wait in an `atexit` handler aborted the host

Found by a model that reviewed the client.

## How it showed

The host ended with SIGABRT.

## Cause

The caller's thread entered the runtime, whose thread-local values were gone. The panic couldn't unwind into C.

## Fix

Only the library's own thread enters the runtime, and callers wait on a channel. Every function catches panics.

## Test

`a_host_may_use_a_client_in_a_handler_of_atexit`.
