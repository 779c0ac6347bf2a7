# New contacts were nearly free

It was a known gap in the budgets.

- **How it showed.** A new contact of 256 bytes cost 3 bytes of a range's budget, and nothing in a farewell. So one /24 could add about 100 kB to each delta of the annex, by calculation.
- **Cause.** Prices counted only what clients download.
- **Fix.** A changed nickname or contact adds a quarter of its length. The longest then costs about as much as a new entry, which could bring it anyway. Only admission has this price, so no merge version changes.
- **A wrong first fix** priced a farewell against waiting uploads too. A model that tested it had `--leave` refused from another machine, which can only copy the list.
- **Test.** `a_new_nickname_or_contact_costs_a_quarter_of_its_length_even_in_a_farewell`.

Relays that keep stopping and starting were named with this. They upload nothing that could be refused, and to ration `Running` would keep a large honest host out of use after each reboot. So their cost was measured first, with the real codec, beside 8,000 other relays:

| The most that a range may hold | Each stops or starts by lot | All change | Its budget for each list |
|---|---|---|---|
| 967 relays in a /24 | 281 bytes | 381 bytes | 950 bytes |
| 1,870 in a /16 | 477 bytes | 593 bytes | 3,800 bytes |

A range's size already bounds that to under half a budget, so nothing is charged. `a_full_range_that_keeps_stopping_and_starting_costs_under_half_its_budget` holds the codec to it.
