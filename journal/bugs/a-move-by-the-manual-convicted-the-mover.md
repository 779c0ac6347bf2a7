# A move by the manual convicted the mover of lying

Found by a model that tested the operator's procedures on real processes.

## How it showed

The manual had the new host start before a hand-over, and the old one stop after it. With one identity on both, both voted.

## Cause

A host with a seated identity acted at once, and the manual warned only of one key on two hosts.

## Fix

[A number for each host](three-standbys-signed-a-second-document.md). Peers still answer to the old address, so the old host sees the new one's number in those answers. It stops acting and closes its links. The number is a time, so that the new host's first try is the higher. The manual has steps for a move.

That wasn't enough. On real processes the peers turned to the new address first, so the old host heard nothing at all, and voted. An authority now votes only if it has heard a peer within three pings. I tried five peers, which would hold beside liars. It kept authorities that were cut off from voting, and so spoiled the set-up of other bugs' tests. Two hosts at once still count as a liar for those three pings.

## Test

`a_running_host_gives_way_to_one_that_started_later_until_it_is_restarted` and `a_host_that_its_peers_have_turned_from_does_not_vote`.
