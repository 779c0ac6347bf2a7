# Three standby hosts signed a second document

Found by a model that tested the operator's procedures on real processes.

## How it showed

Six authorities published and were killed. Three of them failed over to standbys that had been tried earlier and not rebooted since, and made another document for that period with the three that had been down. Nobody lied, and `verify` took both.

## Cause

A journal was believed if it matched the data folder beside it. Both had stayed on the standby.

## Fix

Each host has a [number](../design/the-protocols-rules.md#one-seat-one-host), which six peers store when it takes the seat. A host that returns asks five, learns of the higher number, and starts as if it had no journal and an old disk. A plain crash costs nothing.

The count alone wasn't enough. Two hosts that return together can each be the other's honest witness, and neither has seen what it should. So answers carry every seat's number, and a peer that is shown to be replaced doesn't count. A journal is also believed only under a number that has been through a whole catch-up.

Peers store each seat's last vote too. That exposes a host whose folders were copied, number and all, and a whole restored disk.

## Test

`crates/protocol/tests/protocol/hosts.rs`, and the model in `lab/model/src/hosts.rs`, which fails without any one of its four rules. The model was written after the code, from the same argument.

## Cost

A host that returns is lost, so it needs six peers and sits out the open round. A thief with a signing key can stop its owner until the owner has a key that revokes it.

I thought of a new number at every start. Five and five peers share no honest one, so it would have promised no more than the votes do.
