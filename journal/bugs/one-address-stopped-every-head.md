# One address stopped every HTTP reply

Found by a model that reviewed the public port.

## How it showed

With empty connections, refused questions and probes from one address, none of 40 requests was answered in 5 s.

## Cause

Packets that can't wait for a turn were counted as turns of the class of heads. Each later class is owed an eighth of an earlier one's turns, so two of them were owed more than those packets left of the link. Heads are never owed anything, and every reply needs one.

## Fix

Such packets count towards the rates from which waits are estimated, and create no debts. Debts then arise only from bytes that the queue controls, so I added no cap on them.

## Test

`every_row_moves_beside_all_kinds_of_unqueued_packets` and `heads_go_first_again_as_soon_as_a_flood_is_over`.
