# One stale cache outweighed nine busy authorities

A model that tested caches on real processes suspected it from the code, and the model that fixed it showed it.

## How it showed

A cache with an old disk opened on one other cache's 204, while every authority answered `busy`.

## Cause

`busy` counted as silence, though a server says it only when it has the document.

## Fix

It counts as a reply that is on its way does: from three authorities for as long as it lasts, and from anyone else for 30 s.

## Test

`one_stale_cache_does_not_open_another_while_the_authorities_are_busy`.

## Cost

In an outage, a bad cache can keep a starting one closed for 30 s in this way, as it could by sending slowly.
