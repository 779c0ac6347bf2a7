# Hidden documents, shown one by one, delayed a round

Found by a model that reviewed the round.

## How it showed

Only five honest authorities run for 35 periods, and two liars complete each period's document in secret. A sixth returns. In the next round the liars show those documents, oldest first, and the list came after 20.2 s. With eight it was on time.

## Cause

Votes merge only on one parent, so each newer document makes all vote again. That takes about 0.4 s, and the liars' supply grew with the outage.

## Fix

From its vote until the deadline, an authority takes a document from before the last period in three cases only (`round/parents.rs`).

- Its leader votes on it. A lying leader can go on showing documents, but only in its own view, which it could waste anyway.
- It leads, and hasn't yet followed that voter in this view. Its honest followers stand still, so one step for each is enough.
- Four vote on it. One of them is among the six that are connected, so this brings in nothing new. Three could be two liars and an authority that only they reach.

The first view's timer started on six votes with one parent, which a silent leader would now never bring about. So votes on other old parents count too.
Putting a document off is the same as getting it late, so promise 1 and the model are untouched. A fallback's document is taken at once, since it comes only after a start and may save the list.

## What was considered

At first a leader took nothing once it had proposed. Liars could then make each leader propose on the older parent at once, and nobody commits while one of the last six has a newer. That round took 16 s.

Any allowance for each peer is circular: an honest peer that a liar has moved must be followed, and can't be told from a liar.
Asking for ever more votes as time passes, as in Dolev and Strong's broadcast, leaves the liars 6 s, and strands a slow fetch. Voting on several parents at once would need the uploads that a newer document has let go.

## Test

`thirty_five_hidden_documents_that_are_shown_one_by_one_cost_no_deadline` now serves after 5.8 s, most of it the two lying leaders' views. The rest of `hidden_documents.rs` tests each rule.
Liars that also vote on each document were played once with each seat as first leader, at four paces, telling one authority or all. The slowest of those 72 rounds took 9.0 s, on that first form of the rule.

## Cost

A document from an outage that fewer than four hold reaches the others through a leader, or after the deadline. Each liar can still make all vote again once in an honest view. Those runs had an empty list; with every row of the bound at its worst, that could cost the view.
