# A hung cache's page stayed green

Found by a model that tested the health pages in a browser.

## How it showed

It said that nothing needed attention 136 s after the server had been paused.

## Cause

A browser shows the old page while the reload hangs, and the page had no time on it.

## Fix

The page says when it was made. A style rule replaces the verdict with a warning once two reloads are overdue, so the page still has no script.

## Test

`a_caches_page_gives_no_verdict_once_it_is_old` in `crates/lanternway/tests/network/inspect/browser.rs`.
