# A move by the manual convicted the mover of lying

Found by a model that tested the operator's procedures on real processes.

## How it showed

The manual had the new host start before a hand-over, and the old one stop after it. With one identity on both, both voted.

## Cause

A host with a seated identity acted at once, and the manual warned only of one key on two hosts.

## Fix

[A number for each host](three-standbys-signed-a-second-document.md). Peers still answer to the old address, so the old host sees the new one's number in those answers. It stops acting and closes its links. The number is a time, so that the new host's first try is the higher. The manual has steps for a move.

## Test

`a_running_host_gives_way_to_one_that_started_later_until_it_is_restarted`.
