# A claim to a departed guard's address had a new guard drawn

A map client takes the best entry at a guard's address for that guard. If the guard had left, or wasn't running and was the lighter, that could be an entry which only claimed the address.
A guard that is listed out of the client's reach gives up its place among the 16. So for a client with only IPv6, a claimant with only the IPv4 address freed a place, and its addresses replaced the stored ones.
Whoever could push guards out of the list could thus make the client draw again, which the limit of 16 is there to prevent. In the test, 12 claims gave 12 new guards.

| Option | Why not, or why |
|---|---|
| Never change a guard's stored addresses while maps are in use | The place is judged by the listed entry, so it would be freed all the same |
| **Only an entry that is `Running` and `Valid` stands for a guard** | Otherwise the guard counts as departed, and keeps its place by its stored addresses |

A usurper that really answers at the address can still free that one place, as the guard itself could. That is reasoned.
