# A restarted cache was green while no client used it

Found by a model that tested the health pages in a browser.

## How it showed

After three periods down it said that all was well, a period before clients came back.

## Cause

Its state came from its receipt and from the newest list.

## Fix

It comes from the list in use, as for [a rejected cache](a-rejected-cache-turned-green.md). A new cache therefore shows a problem until its first list is in use.

## Test

The same.
