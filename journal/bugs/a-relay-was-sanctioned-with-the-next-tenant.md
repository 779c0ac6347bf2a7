# A relay was sanctioned with its address's next tenant

[An earlier fix](the-next-tenants-sanction-reached-back.md) limited this to a week, and argued that no rule can do more.

**How it showed.** Three operators kept an address that a relay had left. Two more added it for the next day's tenant, and both relays were sanctioned.

**Cause.** The relay's hit went on matching the pattern.

It is true that an honest tenant looks like a key that the relay has planted. But the earlier entry drew the wrong conclusion. A relay that watches the votes closely enough to plant one can usually leave at the first or second vote, and is free anyway. So the hit only ever caught the careless, and sparing the relay costs little.

| Option | Verdict |
|---|---|
| The merge drops a hit when another entry takes its address | The merge doesn't know the patterns, so a tenant elsewhere in the range wouldn't count. Reasoned only |
| A tenant is whoever the range names, and has no hit yet | That holds for one list, and clearing a hit takes seven votes in it. Reasoned only |
| A tenant is whoever was hit later | A hit's height moves on with each idle spell, so any neighbour that was down for a while would free the relay. Reasoned only |
| **Whoever has no hit yet, or was hit later and as a newcomer** | Chosen |

**Fix.** It is a rule of opinions, so the merge is unchanged. Once the first three want no sanction either, the merge forgets the hit, and it doesn't return when the tenant is dropped.

**Tests.** `a_relay_is_spared_by_a_sanction_of_the_next_days_tenant`, which used to be expected to fail, and `a_neighbour_that_was_named_with_it_is_no_tenant`. The test of the week now has no tenant.

**Cost.** A bad relay that leaves a range before the fifth vote escapes if any relay joins that range meanwhile. Operators must then name its id.
