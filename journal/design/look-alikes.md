# Groups of look-alike relays

## The problem

When 25 exits with one contact and similar names joined 8 relays, `status` said that nothing needed attention. Each operator then had to find their ids, and edit `reject` by hand.

## What makes a group

Counting the new relays that share a trait doesn't do. A third of a network may keep the default nickname, and a fifth be at one hoster, so every week has such groups.
A trait's count among newcomers is therefore held against its share among the relays that were there before. Each arrival of a holder is tried as the start of "new", so a network that is three documents old has a baseline too, and its founders have none and make no group.
The start with the most surprising count wins. By the ratio alone, the last few arrivals would often beat the whole group.

One party shows under several traits. Joining those sets would pull in each honest neighbour that shares one. So the most surprising trait takes its relays, and the others are judged on what is left. A neighbour is still named if it shares the winning trait.

Only the signed list and its annex are read, so every operator gets the same groups, and can check a file that another sends. That file takes only ids, since one range in it could name every relay.

## On Tor's lists

A relay counted as new if no earlier sample had it. The samples have no contacts, families or claimed bandwidths, so the setup was only the version and port.

| Lists | Relays | New | Groups |
|---|---|---|---|
| 2 hours apart, in 2021 | 6,761 | 33 | None |
| 13 hours apart, in 2025 | 8,885 | 79 | None |
| A day apart, in 2026 | 9,616 | 76 | None |
| The next six days | 9,828 | 401 | 100 in one /24; 31 whose names begin alike, in two; 15 with one rare port and an old version; 14 with one name and /24 |
| The next week | 9,816 | 322 | 83 with one name and /24; 16 with one nickname; 10 in one /24 |

Each looks like one operator, and none like chance. Many will be declared families, which raise no alert. A search took 42 to 78 ms in a development build on a busy machine, and an authority makes one for each list.

A party that varies every trait isn't found, and nor is one that adds nine relays a week. Budgets and ages are what limit those.
