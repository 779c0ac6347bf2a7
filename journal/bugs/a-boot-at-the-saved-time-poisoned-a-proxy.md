# A cache that booted at its saved time made nginx keep an expired list

Found by a model that tested caches and proxies on real processes.

## How it showed

A host without a battery clock came back five periods later with the time of its shutdown. Nginx then gave the expired list for most of a period.

## Cause

[The earlier fix](a-slow-clock-poisoned-a-proxy.md) doubted the clock only if a later document was held. Here the disk and the clock were equally old, so the cache opened without asking anybody. It refused the true list as too far ahead, and only logged that.

## Fix

A starting cache opens once some server has sent it a document, an authority has said that there is no newer one, or a whole search is over. Until one of the first two happens it says `no-store`. A signed document that it refuses counts against its clock as one that it holds does.

## Test

`a_cache_that_boots_at_its_saved_time_lets_nothing_be_kept_until_others_bear_it_out`.

## Cost

A restart waits for the first authority's answer. Each silent source before it costs up to a second, and about 40 s in all if every one is silent.

## What else was tried or weighed

The gate still opens on the wrong clock, for the earlier fix's reason. Clients that ask the cache itself refuse the expired list. A clock that is slow by less than two periods can't be told from the documents, and then only [`expires`](a-second-proxy-kept-the-previous-list.md) protects the proxy.
