# Three replies differed from the manual

Found by a model that tested caches on real processes.

## How it showed

A download with a body over 16 KiB got no 413, `/v1/outline` ignored preconditions, and a 503 without hints had no `cache-control`.

## Cause

Each had a short path of its own, past the code that does this for other replies.

## Fix

Every request's body is read first. The outline goes through the same preconditions, with no tag, and every 503 says `no-store`, which costs 25 bytes.

## Test

`a_download_with_too_long_a_body_is_refused`, `the_outline_obeys_preconditions` and `a_refusal_without_hints_is_not_stored`. I didn't run these three against the old code.
