# An outage gave places to newcomers

Found by a model that ran a host of 20 relays by the manual of release 0.6.

**How it showed.** Sixteen relays were in use on one address, and four waited. After the host had been down for a list, all 20 were admitted, and the 16 lowest ids won. The displaced guards were dropped 24 lists later, with their age.

**Cause.** The merge took for an incumbent only what had been usable in the parent, and after an outage nothing had.

| Option | Verdict |
|---|---|
| Keep a place empty for as long as its entry is listed | Exact and short, but a host that has lost its keys could list nothing for a day |
| Rank by `listed_since` | Wrong by itself. That height moves forward over each idle spell, so a newcomer that waited, or was in use during the outage, came first after the next one |
| Move a waiting entry's height in each list | It would pass `idle_since`, which the earlier versions' rule for ages doesn't expect, and cost bytes in each annex |
| Rank by age, and let no newcomer begin to age while the places are all held | Built first. A model that tested it found that an older relay which moved in during the outage kept the place, by the age that it had earned elsewhere |
| The same, and deny such a mover `Valid` | It then waited 24 lists at an address that was full of dead relays |
| **Mark in the annex whoever has no place of its own** | Chosen. Ages play no part, and it is the shortest |

**Fix.** Merge version 8 gives an address's places first to the entries that held them in the parent, running or not. Any other may use the place of one that is down, and is marked as a `guest`, so it gives the place back.

**Cost.** A merge version, a word in the annex, and a sort of the entries in each merge. A relay's second address still holds no place while the relay is down.

**Tests.** `crates/merge/tests/places.rs`, whose first test shows the fault under version 7.
