# Servers stopped when nobody read their logs

Found by a model that tested caches and proxies on real processes.

## How it showed

A cache whose standard error was a full pipe answered nothing.

## Cause

It logged on the thread that serves. Authorities, the relay agent and `up` logged in the same way, and [only `follow` had been fixed](follow-stopped-when-nobody-read-its-log.md).

## Fix

All four print through the same queues as `follow`.

## Test

`an_authority_a_cache_and_a_relay_work_and_can_be_stopped_when_nobody_reads_their_logs`.

## Cost

Two threads. Lines beyond 1,024 that wait are dropped without notice, and a kill loses those that still wait.
