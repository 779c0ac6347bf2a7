# Four gaps in a range's budget

A model that reviewed the project's records listed these. None lost an upload that had a receipt, or made a list wrong. They were first left as limits, and each has since been narrowed to the part that has no fix.
The tests are in `budget_gaps.rs`.

## Dear uploads that split the authorities

Three uploads each got three acceptances, and then held their room for 15 documents. An acceptor sees the same if its origin lies and holds a certificate back, so no origin's word can free the room.

It takes a proof that no certificate can exist. I first thought that six would have to promise, and store, that they will never accept. But nobody accepts a batch that is over three documents old. So after four documents an acceptor asks its peers,
and frees the room if six have never accepted the upload. Nothing new is stored, and the cost is two messages for each peer and document while such uploads wait.

What is left can't be freed. If four have accepted, or too few answer, two liars may hold a certificate. A peer that has lost its disk or come by a hand-over may deny an acceptance, which gains a range no more than that peer's own whole budget does.

The tests are `uploads_that_each_cost_most_of_a_burst_do_not_block_their_range`, `room_is_freed_only_by_six_for_whom_it_is_too_late_to_accept` and `it_denies_no_acceptance_of_its_own_even_after_a_restart`.

## A neighbour that always comes first

One that asked just after each document took the whole budget for ever. An origin now keeps a turn for each address that it has refused, and gives a later upload only the room that is left beside those.
The refusal comes before the probe, so a turn needs the upload to come from that address. Otherwise a stranger could fill the line.

At first room was kept for every turn. In `honest-operators`, a crowd whose relays ask another authority each time then got 102 of its 300 listed, since each origin kept the whole budget for those who had gone elsewhere.
So no more is kept than leaves room for a document's refill, which is 625 bytes of a narrow range by default. The cost is that so much may lie unused while some wait, and that a burst of under 4/3 of the rate has no turns.

Keys are free, so a turn can go only by address, and a neighbour with a /48 has more addresses than any line has places. Nor can peers enforce the order, since each sees other refusals, so a lying origin can ignore it. Listed relays have their allowances, and other ranges lose nothing.

The tests are `a_neighbour_that_always_comes_first_keeps_no_newcomer_out`, `turns_last_two_documents_and_always_leave_room_for_a_refill` and `no_turn_is_kept_for_a_stranger_or_for_a_price_that_never_fits`.

## A lost disk

It made every budget whole. An authority that starts, or skips a document, now counts what the list's newest entries have cost. The test is `a_lost_disk_refills_no_budget`, whose new entry now has the height that a merge gives it.

What it had accepted may be known only to it and a liar, so that can't be learned again, and one list doesn't show when an entry changed. Starting every listed range with an empty budget would cover the changes, but with three others down it would
refuse nearly every newcomer for a period. An upload needs four of seven honest acceptances, so a lost disk still adds at most a quarter of a burst to the 7/4 that a range can get, once.

## A policy that has left the list

An upload pays little for a policy that the list has, and a liar could hold its certificate until the policy was gone. It can't be kept out: the merge doesn't know which certificates have receipts, and the liar's own vote can name it.
So at each document every waiting upload is priced again, and its ranges pay any rise, into debt if need be.

The earlier test asked that an honest vote not name the upload. Refusing the stamp would have passed it, and changed no list. `a_certificate_that_a_liar_holds_back_brings_back_no_policy_unpaid` now lists the upload and asks that its range has paid, also after a restart.
