# How a map names a guard

**The problem.** A map has no ids. Its client stores a guard by address, and learns the id at the first contact. Thirteen of its sixteen guards are spares, which it may first contact months later, and it took whoever then had the address.
`a_client_of_maps_refuses_a_stranger_at_a_guard_that_it_never_contacted` was expected to fail. It happens by itself too: of Tor's 5,484 guards of August 2025, 39 had another guard at their address and port five months later.

The map was allowed to grow by a fifth. Clients and caches of release 0.5.1 had to go on reading it, which leaves only further words on an entry's line. Their codec spells each distinct word once, as plain text, and then names it in a few bits.

## Options

Sizes are of a map's snapshot. `lab/lab/examples/tenure.rs` measured the last three rows. No data has six months of hours, so times of coming were drawn by lot, each apart from its neighbours'. Of Tor's relays of January 2026, 37% weren't at their place five months before.

| Option | 8,400 simulated entries | 52,698 | Tor 2025, 8,974 | Verdict |
|---|---|---|---|---|
| No change | 67,044 B | 388,490 B | 47,411 B | |
| Each guard's id | | | About +90,000 B, computed as 16 B for each of 5,500 guards | Too large |
| A few bytes of the id | | | | Not built. A stranger grinds a key to match |
| A mark only where an address has changed hands | | | | Not built. The merge would have to remember every vacated address for six months, and a flood could push those out |
| The exact period since which a relay has had its address, half recent | +53% | +24% | +88% | Too large: thousands of distinct words |
| **That period, rounded up to a multiple of 192, half recent** | **+5.8%** | **+6.0%** | **+8.8%** | Chosen |
| The same, all recent | +7.7% | +8.0% | +11.7% | |

Tor's lists of 2026 grew by 9.2% and 12.2%, and those of 2019, with real policies and families, by 6.6% and 9.1%. A map's deltas of 1 to 48 periods changed by −0.5% to +1.5%, and those of one week to five months by +1.5% to +6.4%.
A whole list's snapshot grows by 0.4% to 1.2%, and only in a network that has key proofs or had them lately.

## Why rounding loses nothing

A rounded period is a promise that the relay had come by then. A client draws only relays whose period has arrived, and later takes only a relay whose period is no later than the draw. A stranger came after the draw, so rounding up can't help it.
The cost is that a relay can't be drawn for up to 191 periods after it comes. A newcomer waits 192 for `Guard` anyway, so the step is the parameter `guard-age`, and only movers wait. Founders get `Guard` at once, so their periods are exact.
So are those of a test network, whose `guard-age` is 0. After thousands of periods its maps approach the row of exact periods.

The client stores the period of the draw, and not the guard's word. A void list from the far future has no words at all, since all have expired, and a client that stored "none" would then lose its true guards. A stored period is simply lowered to the next true list's.
It goes in a fourth file, since release 0.5.1 would take a longer record for damage.

## What went wrong

- **Coming to an address isn't holding it.** Anyone can claim a guard's address and stay listed without `Running`, and would have an old word when it took over. So an entry that waits beside a running one gets a new word in each list.
- **That rule was first off by one.** It gave the waiting entry the present period, rounded up, which passes for a draw in that very period. A test that moves five relays at random between three addresses found it at once.
- **Key proofs can go off while a client sleeps.** It then turns addresses into ids by a whole list, which must still have the words. The annex's line `last-map` keeps them for 4,320 periods more.
  Words in every network would have needed no such line, and would have cost every client of whole lists about 1% for a feature that is off.

## What remains

A guard that was never contacted, and left its address, first returned with a new word, and was lost to its clients. [The annex now gives it its word back](../bugs/a-guard-that-returned-looked-like-a-stranger.md), unless another relay was in use there.

Two relays that both ran at one address and port in the list of the draw can't be told apart. Nor can anything that happened under merge version 6, or before an order back to it, which drops every word.
