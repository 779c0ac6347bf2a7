# A cache with an old disk never caught up on a slow link

Found by a model that tested caches on real processes.

## How it showed

On 2 Mbit/s it read 61 MB in 240 s, and finished no snapshot.

## Cause

It avoided asking many sources at once only if it held no document. Each sent a whole snapshot, they shared the link, and each was dropped after a fixed 30 s.

## Fix

A body is given up only if 64 KiB take longer than a server may queue a reply. Long bodies take turns (`follow/transfer.rs`): each that is moving makes the next wait four times as long, and an authority's never waits for a cache's.

## Test

`a_cache_whose_disk_is_too_old_for_a_delta_does_not_fill_its_link_with_snapshots`.

## What I rejected

Reading one body at a time lets a bad cache that trickles hold the only turn. I first let each sender's word delay the opening of the gate for 30 s from its own request. A bad cache could renew that in each pass, so the 30 s now count from the start of the search, unless more authorities are sending than can lie.
