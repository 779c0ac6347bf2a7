# No room for the annex ended the client

Found by a model that tested agents and running clients.

## How it showed

With room for the list and not for its annex, `fetch --annex` and `follow --annex` wrote the list and exited with 1.

## Cause

A failure to fetch the annex was a warning, and a failure to write it was passed on.

## Fix

Both are warnings. `follow` tries the write again at growing intervals, without a new download.

## Test

`no_room_for_the_annex_ends_neither_fetch_nor_follow`.
