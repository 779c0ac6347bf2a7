# Hidden documents, shown one by one, delay a round

Found by a model that reviewed the round. **It is open.**

## How it shows

Only five honest authorities run for 35 periods, and two liars complete each period's document in secret. A sixth returns. In the next round the liars show those documents, oldest first, and the list comes after 20.2 s. With eight it is on time.

## Cause

Votes merge only on one parent, so each newer document makes all vote again. That takes about 0.4 s. Each document can be used once, and the next list ends the supply.

## What was considered

Ignoring newer documents once six votes are in is safe, but liars can show one to a single honest authority just before. The others must then follow it, and can't tell it from a liar. Taking a late document only on ever more votes for it would bound the delay at three steps, but needs bounded delays, and a way out after a partition. That wasn't built.

## Test

`thirty_five_hidden_documents_that_are_shown_one_by_one_cost_no_deadline`, which is expected to fail.
