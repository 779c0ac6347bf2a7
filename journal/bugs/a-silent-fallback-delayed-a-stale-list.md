# A silent fallback delayed a stale list

Found by a test of the annex, which failed once slow answers were no longer cut off by one denial. No release had it.

## How it showed

In an outage, a client with no list was offered a usable one, and didn't have it 10 s later. One other fallback was silent.

## Cause

A stale offer started only when no question was open, and a silent source is now listened to for the whole limit on silence.

## Fix

A client without a usable list starts on it once only overdue questions are left. Their answers are still taken.

## Test

`a_silent_fallback_does_not_keep_a_cold_client_from_a_stale_list`.

## Cost

If the overdue source then offers the current list, the client has read part or all of a stale one for nothing.
