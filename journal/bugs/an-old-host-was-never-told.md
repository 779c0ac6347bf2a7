# An old host that no peer reached was never told to stop

Found by a model that tested fail-overs on real processes.

## How it showed

A host lost its uplink, and a standby took its seat and its name. When the uplink returned, the two kept replacing each other's connections, and about half of the lists lacked the seat's vote or signature. The old host blamed its firewall.

## Cause

Peers send only on connections that they dial, and those went to the standby. They took any new connection of a seat in place of the last.

## Fix

A dialler gives its host's number. The listener keeps a connection with a higher one, if it was heard within two keep-alives and its key isn't revoked, and answers the other with a refusal. On three refusals `/health` says that another host has the seat. The old host asks again each second, so it comes back by itself if the standby ends and peers turn to it.

## Test

`an_old_host_that_no_peer_dials_is_refused_and_told_until_the_newer_one_ends` and `a_higher_number_keeps_no_lane_once_its_host_is_silent_or_its_key_is_revoked`.

## What was not built

The listener could have sent back the seat's signed number, for the protocol to act on. But an old host that reboots takes a higher number when it is shown one. It would then have displaced the working standby, though no peer can reach it.
