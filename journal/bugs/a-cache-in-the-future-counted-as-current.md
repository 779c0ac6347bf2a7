# A cache that held a future document counted as current

Found by a model that tested the operator's tools by the manual.

## How it showed

After a voiding, a cache that hadn't been given the new file served no list. Its metric said that it was 0 periods behind, `status` called it current, and its own page didn't mention the future document.

## Cause

Each went by the newest period held, with a subtraction that stopped at zero.

## Fix

The metric goes by the list in use. An authority counts such a cache as lagging and says why, and so does the cache. An authority that holds only future lists reports their expiry as 0, where it left the metric out.

## Test

`a_cache_that_holds_a_list_of_the_future_does_not_keep_up`. `a_cache_that_holds_a_list_of_the_future_says_so_and_counts_as_behind`. The authority's metric of the expiry has no test.
