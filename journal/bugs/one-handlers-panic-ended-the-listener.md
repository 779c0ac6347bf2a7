# One handler's panic would have ended the listener

A model found it by reading. No request is known that makes a handler panic.

## Cause

The listener runs each new connection as far as it goes, before giving it a task. A panic there ended the listener, and with it an authority's voting.

## Fix

That first try catches a panic, as a task does. It costs nothing unless there is one.

## Test

`a_handler_that_panics_at_once_ends_only_its_connection`.

## What remains

The same was later done for [an authority's other tasks](tasks-died-unnoticed.md) and [datagrams](releases-wrapped-on-overflow.md).
