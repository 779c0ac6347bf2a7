# A refused thread stopped the C library's client

Found by a model that reviewed the client.

## How it showed

No download ever ended again, and `error` stayed null.

## Cause

Tokio panics when it gets no thread for a save, and nobody watched the task.

## Fix

A save that gets no thread runs where it is. The library reports any other panic in `error`, and starts again after a second. No test provokes such another panic.

## Test

`a_client_goes_on_when_its_host_is_refused_a_thread`.

## Cost

Tokio's message still goes to standard error.
