# A killed cache's page vanished

A model found this. The fix comes from commit a8558542, and so does any figure below.

## How it showed

When a cache was killed, its open page gave way to the browser's error.

## Cause

The page reloaded itself. A reload that hangs leaves the old page, which then says that it is out of date. One that is refused replaces it.

## Fix

A short script fetches the page, and swaps the body in only if it got one. Without scripts the page reloads as before.

## Test

`a_caches_page_gives_no_verdict_once_it_is_old` kills the cache under Chromium, and starts it again.
