# A bad exit was rejected for its address's next tenant

A model that tested the unchanged programs as real processes found it.

## How it showed

A bad exit, hit by its family, lost `Valid` when its former address was rejected.

## Cause

Any pattern that named a part of a hit counted.

## Fix

While its family keeps it marked, a rejected range doesn't reach it through the hit. It escapes no sanction by that, and a range can still be replaced by a family.

## What remains

A relay that leaves a range before five operators name it goes free, and one that leaves in the very period in which they do is hit. An honest relay and a fleeing one send the same uploads at the same times, so any rule that catches more of the one hits more of the other. Operators must say which they mean, by an id in the list or in `pardoned`.

## Tests

`a_bad_exit_by_its_family_stays_valid_when_its_former_address_is_rejected`. `a_relay_that_moves_while_operators_come_to_agree_is_sanctioned` is expected to fail.
