# Three limits of a client's privacy that remain

Found by a model that reviewed the project's records. A second model tried to refute what this entry first said, and fixed [the stored bit](two-guards-set-a-bit.md) and [the very far client](a-very-far-client-was-seen-by-witnesses.md).

## One list has several files

Any six of nine signatures make a list, so a cache can leave out three, and honest servers differ after a fault. A client must accept each such file, or three authorities that are down would stop it. Nor can it reduce them to one: two files may share only three signatures.

Naming the signers in the signed part doesn't help. One of them could hold its signature back, and the period would then need a second document. A second round that certifies one set has several sets of its own. Only a threshold signature is the same whoever signs, and no client of 0.3 could check one.

So this can't be fixed while signatures are separate. The signed part, its digest and every choice of relays are the same. A delta is made from the signed part alone, so no request or reply depends on the signatures held.

## Servers can set a rate that another sees

Within one download, servers that work together can influence the rate that a pull asks of a third. That links nothing new. Pulls never go through a proxy, so all three see the client's own address at the same moment, and the rate isn't stored.

## Guards can change their own order

Whoever delivered is asked first next time. So two of a client's guards can decide which of them comes first, and see that later. A server that isn't a guard sees nothing of it. Any client that learns to avoid a failing guard has such a state. With a fixed order, a bad first guard would delay every download for months, and the two would still know the client by their order.
