# No annex was asked for after a missed period

Found by a model that tested the client on real processes.

## How it showed

A client used stale list N and held the next, N+2. `fetch --annex` said that later lists had taken N's place, though every server gave its annex.

## Cause

The client counted periods, and servers count lists.

## Fix

If the newest list held names N as its parent, neither it nor a server that has it counts as having moved on.

## Test

`an_annex_is_sought_until_two_lists_have_followed_however_many_periods_were_missed`.
