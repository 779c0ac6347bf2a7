# A relay was sanctioned with its address's next tenant

[An earlier fix](the-next-tenants-sanction-reached-back.md) limited this to a week, and argued that no rule can do more.

**How it showed.** Three operators kept an address that a relay had left. Two more added it for the next day's tenant, and both relays were sanctioned.

**Cause.** The relay's hit went on matching the pattern.

It is true that an honest tenant looks like a key that the relay has planted. But a relay that watches the votes closely enough to plant one can usually leave at the first or second vote, and is free anyway. So the hit only ever caught the careless, and it must go on catching those.

**The first fix was wrong.** Each authority guessed from the list who had joined a range: whoever had no hit yet, or was hit later and as a newcomer. A model that tested it on real processes freed bad relays from all nine operators with no newcomer at all. An old cache in a range of bad exits never gets a hit, so it seemed to arrive in every list. A hit's date was worked out from the entry's age, and moved on with each idle list, so a neighbour that stopped seemed newer. For the same reason a relay that was down while it moved wasn't spared. A test then showed that any old relay in a wider range freed it too.

| Option | Verdict |
|---|---|
| Authorities guess the tenants of a range from hits and ages | Built, and taken out |
| The same, with a fixed date in each hit | That dates the naming, not the arrival, so the wider range would still free it. Reasoned only |
| The merge notes how near each arrival came to the hit's address | Exact for ranges, but any stranger who joins a /16 frees every bad relay that has left it. Reasoned only |
| The merge drops the hit when its address is taken | A relay that is down is still listed there, and would be hit again. Reasoned only |
| **The merge marks the hit's address when another relay comes to it** | Chosen |

**Fix.** The merge sees each arrival, so nothing is guessed. From version 8 on it marks the address, and authorities don't match a marked one. The mark goes if the relay runs there again or is sanctioned. A cache is no tenant, and nor is a relay that was itself hit there.

**Tests.** `a_relay_is_spared_by_a_sanction_of_the_next_days_tenant`, and those that follow it in the judge's `hits.rs`. `only_version_8_notes_a_tenant_and_only_of_the_address_that_it_took` covers the format and an order back.

Another model then broke this fix in two ways. A relay that was crowded out and dropped took its mark into its `sanctioned` line, which release 0.6 writes without, so the two merged differently after an order back (`the_record_of_a_relay_that_was_crowded_out_has_no_tenants`). And a marked hit still counted as recording its range, so a relay that had moved next door wasn't hit there (`a_relay_that_stays_in_the_range_is_hit_again_once_its_first_address_has_a_tenant`). Both are fixed.

**Cost.** A hit has a further field. A bad relay that leaves before the fifth vote escapes if another relay comes to the very address of its hit meanwhile. Operators must then name its id.

**What is left.** Within the week, the relay is still sanctioned with a newcomer elsewhere in the range (`a_relay_is_spared_by_a_sanction_of_a_newcomer_next_door`, expected to fail). So it is with a cache, with a tenant that came while the relay was still listed as running there or before the hit, and under merge version 7. Nothing shows whom the last operators mean, and a pardon frees it.

**Why that stays.** Take two histories with the same files, uploads and votes. In one the last two operators mean the relay that fled, and in the other the newcomer. Any rule is wrong in one of them, so the choice is which error to make. The rule "a newcomer in the range frees it" was counted on Tor's lists of 10, 11 and 17 January 2026, for each of 9,629 relays:

| It would be freed by a stranger that comes to | Within a day | Within a week |
|---|---|---|
| Its /16 | 6% | 31% |
| Its /24 | 2% | 12% |
| Its address, which is today's rule | under 0.5% | under 0.5% |

Those are lower bounds, since only two lists were compared. The other error needs such a stranger too, and also that it is bad, and that two operators name for it a range that three others already have. It leaves the relay as it would have been had it stayed. So the rule stays.

A lead said that `Past::of` applies tenants' marks to the records of dropped relays. It would, but no merge version writes one there, as `the_record_of_a_relay_that_was_crowded_out_has_no_tenants` shows.
