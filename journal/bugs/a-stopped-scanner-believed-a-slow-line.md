# A stopped scanner believed a slow line, and a lost family of addresses cost weights

Models that attacked the fix for [a scanner's own line](a-scanner-blamed-relays-for-its-own-line.md) found both.

**How it showed.** After a stop of over three days, a line of 300 kB/s cut relays of 5,000 to 300. After three days without IPv4 or IPv6, the relays that need it left the file, and three days later the authority voted the least weight for them.

**Cause.** One lifetime decided two things: whether a result is voted for, and whether a new one is compared with it. And only a slow line held a result, though a lost route is as much the scanner's fault.

| Option | Verdict |
|---|---|
| Compare with the list's measured weights | It would help a new scanner too, but one with a slower line than the others' would never measure the fast relays. Not built |
| Have the file tell the authority to abstain on a relay | The same weights as holding, for a new word in the format. Not built |
| **Keep old results for four weeks, to compare with, and hold a result through any fault of the scanner's** | Chosen. It removes the rule that forgot a result after a faulty trial |

A new first pass *shelves* the listed relays' results: their lines have `unmeasured=1 vote=0` until a trial replaces or holds them. Without that, what was held while a hook was broken would complete the new pass at once.

**Test.** `a_stop_of_up_to_four_weeks_makes_no_slow_line_believed`, `a_lost_family_of_addresses_costs_no_weight_for_four_weeks` and `nor_does_one_that_was_lost_during_a_stop`.

**Cost.** If all the fastest relays really slow down during a stop, or all relays of one family of addresses really fail, they keep their figures for up to four weeks. A test expected the opposite of the first, for a scene that no scanner can tell from a slow line, so its relays now lose less than half.
