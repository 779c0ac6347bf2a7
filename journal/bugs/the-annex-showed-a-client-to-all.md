# The search for an annex showed a client to everybody

Found by a model that tested the client and its libraries on real processes.

## How it showed

After a sleep of three periods, seven caches and three authorities saw `follow --annex`, though nothing failed.

## Cause

It asked for the annex of its stale list, which no server gave any longer, and took each refusal for that server's failure.

## Fix

A stale list's annex waits for the download under way, and isn't asked for if a list two periods later is held. The search ends when two servers say that they have moved on, and the clock allows that.

## Test

`the_search_for_an_annex_ends_when_two_servers_have_moved_on`.

## Cost

In an outage, two lying guards can withhold the annex of a stale list.
