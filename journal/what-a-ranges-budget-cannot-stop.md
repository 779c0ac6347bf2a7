# What a range's budget can't stop (open)

A model that reviewed the project's records listed these. Each has an expected failure in `budget_gaps.rs`. None loses an upload that has a receipt, or makes a list wrong.

## Dear uploads that split the authorities

Three uploads each get three acceptances, and then hold their room for 15 documents. An acceptor sees the same if its origin lies, has a certificate and holds it back. To give the room back is then to let a liar
list any number of bursts at once. An origin's word that it has given up is worth nothing for the same reason. Counting only the two heaviest origins fails too, since a liar can put another origin's uploads into a batch of its own.

Only a proof that no certificate can exist would free the room, which takes a further exchange in which six promise never to accept. That was not built. With the default burst, a split takes uploads of over 233 bytes
each, from one range, at different origins at once. The [case that an ordinary outage caused](an-outage-blocked-a-ranges-budget.md) is fixed.

## A neighbour that always comes first

The range is the unit because keys and addresses within it are free. Any division of its budget by key or address gives a neighbour as many turns as it cares to take, and its newcomers are the same to an authority as the honest one.
A queue would bound the wait only by the neighbour's addresses, of which a /48 has 65,536 /64s. Listed relays have their allowances, and other ranges lose nothing.

## A lost disk

What an authority has accepted may be known only to it and a liar, so it can't learn all of that again. To be safe it would have to refuse every range for 15 documents, and with three down nobody would get a receipt.
It could learn the part that documents have listed, which was not built, as it leaves the bound as it is. An upload needs four of seven honest acceptances, so each lost disk adds a quarter of a burst to the 7/4 that a range can get, once.

## A policy that has left the list

An upload that was certified while the list had its policy must be listed, since it may have a receipt, and a late certificate looks the same whether a liar or a slow link held it. So only its price could change.
To charge every upload for spelling its policy would let a range add two exits with a long common policy in a period, and not 25. The gain is about 500 bytes of one delta for each upload, and takes a liar and a policy that no other entry has.
