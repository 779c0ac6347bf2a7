# Budgets hold while the founding waits

The wait [has since got a line of its own](an-order-back-holds-the-founding-open.md).

Once [the founding waited for twenty ranges](the-founding-waits-for-twenty-ranges.md), `lanternway-sim budgets --first 2` failed: a /24 added 14,658 bytes to one delta, where 4,000 are allowed.
One test, `is_founding`, decided both who is a founder and whether rates are limited. So a network in fewer than twenty ranges had no budgets for 196 documents, where release 0.4 had none for four.
The limits on new relays and on second addresses were lifted with them. The simulator was right, and is unchanged.

| Option, by reasoning | Verdict |
|---|---|
| Give the simulator twenty ranges, or set `founding-documents` in it | It hides eight days in which one /24 can fill a small network's deltas |
| Lift the rates only for four documents from the first relay | After one early test relay, the real founders have four documents under budgets. A /24 with 300 relays needs about 21, so most would be no founders |
| Lift them only while the window closes | A small network's first relays would pay, which in 0.4 they didn't |
| Lift them at both ends | Chosen |

No new line is needed, since during the wait the first relay's height is `founding-height` less 192. Merge version 4 still limits no second addresses in the wait, since after an order back it must agree with release 0.4.

The cost is three more free documents than in 0.4, and a party with relays in twenty ranges can choose when they come. A crowd that ends the wait pays in its first document, and those who are refused then have three free ones. That crowd was only reasoned about.

`budgets_hold_while_the_founding_waits_for_more_relays` and `version_5_limits_second_addresses_while_the_founding_waits` fail without the change.
