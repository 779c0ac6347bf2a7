# A guard that returned looked like a stranger

**The problem.** [A map says since when each relay has held its address](../design/how-a-map-names-a-guard.md). A relay that was dropped, after 24 lists out of use, returned with a new word. A client that had never contacted it refused it, and drew no other in its place.
So after a day in which every relay was down, a client of maps had at most the guards that it had contacted, for three to six months. Release 0.5.1 and clients of whole lists get all 16 back. A review found it by reading, and it then showed on real agents.

## Options

| Option | Verdict |
|---|---|
| Draw another for a lost spare | Whoever can keep a guard down for a day causes new draws. Whole lists allow none |
| Draw again only if most of the map's guards are newer than the draw | It needs a threshold, which a large enough attack reaches, and a smaller drop still costs spares |
| Take whoever has the address once no guard is left | That is the stranger again, for an attacker who can also take the others down |
| Add the address and word to the `left` lines | Those protect uploads, would have held a third as many entries in a line, and don't cover a relay that moves and comes back |
| **Lines `vacated` in the annex** | Chosen. No client changes or draws anything, and no map grows |

The merge keeps a relay's word for as long as no relay is in use at its address. That is the rule for a relay that stays listed and idle, so the invariant is the same: whoever passes for a guard was in use there at the draw, if anyone was.
The random test of that invariant has drops, moves and returns, and passes unchanged.

The lines take at most a quarter of those that the annex has free. That is about 1,000, with up to 44 relays in each. A flood of keys can push a relay out, which loses that spare as before, and lets no stranger in.
Only the newest 44,000 or so of a larger drop are kept.

## Three faults in dating a client's guards

All three were found by reading, and came from treating "no period" as "anyone passes", and from lowering a period to that of any list.

- A guard of release 0.5.1 stayed without a period while any entry at its address had a word of the future. One who waits at the address always has such a word, so he passed once he took over.
- Such a guard that had only just come got its period from a later list. After a sleep, that was a list with the stranger in it.
- A client that held an earlier list than its guards were drawn from took the later one for void, and lowered their periods. Founders' words are exact, so it then refused all 16 until they expired. A kill between the saves of the guards and of their list is enough, or a second client of the folder.

A guard without a period now gets one at once: the list's, or the earliest word at its address if that is later. A period is given up only if no usable list can be so far behind it.

**Tests.** `guards_that_were_never_contacted_are_used_again_after_the_list_has_dropped_every_relay` on real agents, `relays_that_were_all_dropped_return_with_their_words`, `a_relay_gets_its_word_back_unless_another_was_in_use_at_its_address`, and the last three of `proofs/strangers.rs`.
