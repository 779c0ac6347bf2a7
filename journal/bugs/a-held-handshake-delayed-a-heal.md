# A held handshake delayed a heal

Found by a model that reviewed the project's records.

## How it showed

A proxy accepts connections during a partition, and never passes them on or closes them. The link then came back up to 16 s after the heal, which is longer than a round of a minute has.

## Cause

A lane has one TLS handshake at a time, and its time doubles to 16 s. More handshakes [once kept a starved host starved](../design/telling-a-dead-link-from-a-slow-one.md), and a held handshake looks like a slow one.

## Fix

Beside a handshake that has hung for 2 s, the dialler knocks once a second: it connects, and sends five bytes that aren't TLS. The listener's library answers with an alert, and nobody signs anything.
If that comes within the second, the path is open and the peer isn't busy, so one more handshake races the first.

## Test

`a_proxy_that_holds_connections_through_a_partition_delays_the_heal_by_two_seconds`, in virtual time. It also counts the handshakes.

## Cost

One short connection a second for each lane whose handshake hangs. A link with round trips over half a second never answers a knock in time, and heals as before.
