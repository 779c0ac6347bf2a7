# Replies to absent neighbours blocked all datagrams

Found by a model that reviewed the public port.

## How it showed

Beside forged probes from unused addresses of a cache's own subnet, 31 of 100 proved questions were answered.

## Cause

The kernel holds a reply during ARP and counts it against its socket. Replies left by the socket that their question came to, so all sixteen filled.

## Fix

For sending, the sockets are four groups of four, and a /16 (or /32) has one in each. It tries them in order, and the first group is only for proved addresses. A flood from one range fills three sockets, which leaves every proved address, and all but about one in 64 other ranges, a socket that works.

## Test

`silent_neighbours.py`, which now has 100 of 100, and `forged_neighbours_leave_a_socket_to_every_proved_address_and_nearly_every_other_range`.

## What else was tried or weighed

Unproved questions from the flooded range itself, and from that one range in 64, are still lost during a flood, and their clients turn to TCP. So are more if the subnet is wider than a /16. Dividing the sockets only into proved and unproved would have left most clients in that state, since a first question is unproved.
