# An old host that no peer reaches is never told to stop

Found by a model that tested the fix for lost disks on real processes.

## How it showed

A standby took over a name while the old host had no uplink. That host came back, dialled every peer, voted, and got its authority convicted. Where it didn't vote, the two hosts kept replacing each other's connections, and half the documents lacked the seat.

## Cause

Peers send only on connections that they dial, and those go to the standby.

## Fix

The conviction is fixed: a host that [hears no peer](a-move-by-the-manual-convicted-the-mover.md) doesn't vote. The fight for the connections is not. That needs the number in the link's handshake, with a way for a revocation to get past a thief's, and there was no time. A host that starts on a copy of both folders shares the old one's number, so there too neither gives way. The manual's steps avoid both.

## Test

`a_host_that_its_peers_have_turned_from_does_not_vote`. Only processes can show the rest.
