# Abandoned requests kept a cache on its old list

Found by a model that reviewed the public port.

## How it showed

One address asked for every rare delta, and abandoned 1,500 requests for an old text. The next document came 26 s late.

## Cause

The archive's thread did one build after each job, even a cancelled one, so the follower's jobs waited for every build.

## Fix

The thread runs all the jobs that are waiting before each build.

## Test

`abandoned_requests_for_an_old_text_do_not_hold_up_the_next_document`.
