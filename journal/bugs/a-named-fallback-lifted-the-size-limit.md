# A fallback with a host name lifted the size limit by itself

Found by a model that tested clients on real processes.

## How it showed

It announced 90 MB under both names, and a client with a list of 29 kB read 180 MB.

## Cause

[It was its own second source](a-named-fallback-was-its-own-second-source.md).

## Fix

The same.

## Test

`a_named_fallback_does_not_lift_the_size_limit_by_itself`.
