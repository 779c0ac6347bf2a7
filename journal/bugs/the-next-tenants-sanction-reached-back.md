# The next tenant's sanction reached back to a relay that had left

It was a known cost of [recording hits early](a-relay-moved-while-operators-agreed.md).

**How it showed.** Three operators kept a pattern that had named a relay. When two more added it for the address's next tenant, however much later, the relay was sanctioned too.

**Cause.** A hit without a sanction lasted as long as three operators kept the pattern.

**Fix.** Its addresses count for 168 lists. It is a rule of opinions, so the merge is unchanged. Ending the hit when a tenant comes was rejected: a relay that sees the first votes could move and leave a throwaway key behind, which gives the same lists and the same patterns as the honest case. So within the week no rule can tell them apart, and `pardoned` is the remedy.

**Test.** `operators_have_a_week_to_agree_on_an_address_that_a_relay_has_left`.

**Cost.** Operators who take over a week from the third vote to the fifth must name a relay that has moved by its id.
