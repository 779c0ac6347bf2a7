# A program at a peer's old address won every race

Found by a model that tested the core, from reading.

## How it showed

While a hand-over moves a peer, its two addresses are dialled 250 ms apart. If another program answers at the old one, and the new one is over 250 ms farther, no link is ever made.

## Cause

The first connection to open ended the race, and the next race forgot that its handshake had failed.

## Fix

After a failed handshake, the peer's other addresses have a head start of two seconds.

## Test

`a_near_program_at_a_peers_old_address_does_not_hide_its_far_new_one`.

## Cost

While a peer has two addresses, a failed handshake at the right one delays the next by two seconds. At first that delay also kept [a slow peer](a-slow-peer-with-two-addresses.md) from ever being linked.
