# A client that closed its sending side lost the end of its reply

Found by a model that tested caches on real processes.

## How it showed

A reply with status 200 ended up to 12 kB early, for a slow reader that had closed its sending side.

## Cause

The end of the input was hidden from hyper only until the body's last bytes were in hyper's buffer. Told of the end, it dropped that buffer.

## Fix

The end is also hidden while the last write was blocked. That covers an end that arrives only after the body has been handed over, which the report's fix did not.

## Test

`a_peer_that_closes_its_side_and_reads_slowly_gets_the_end_of_the_reply`.
