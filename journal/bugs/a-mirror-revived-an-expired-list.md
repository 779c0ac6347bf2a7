# One mirror revived an expired list

It was a known cost of [closing the gaps in the rules on expiry](gaps-in-the-rules-on-expiry.md).

**How it showed.** A client saw its list expire, and its clock was then set back. A mirror whose `Date` echoed that clock brought the list back into use. So did one server of `--from`, and so could the path to either.

**Cause.** Wherever a mirror or a named server was heard, half of any times were enough, sealed or not. That rule was there for a fast clock that has been set right.

| Option | Verdict |
|---|---|
| Ask for two mirrors | The path writes any number of plain dates, and one operator can run two mirrors. Reasoned only |
| Remember the time that was seen, in place of the list's period | It would also bar later lists that had expired by then. But a clock that was a year fast would cost a client of mirrors a year of lists. Reasoned only |
| Use the authorities' last answer | It runs on by a clock that stands still in a sleep. Reasoned only |
| **Most sealed times and at least two, or the authorities' signed time, asked anew through the named servers** | Chosen |

To a client that reaches only mirrors, a clock that was set right looks just like one that was set back and is echoed. So time gives way there. A mirror that echoes the clock can still give a later list which the client has never seen expire, as [the limits](../../docs/proven-limits.md#what-a-client-has-never-been-told) say.

**Tests.** `mirrors_that_echo_a_clock_which_was_set_back_revive_no_list` and `a_named_server_that_echoes_a_clock_which_was_set_back_revives_no_list`. Three tests of a corrected clock with one named server got authorities for it to ask, and assert what they did before.

**Cost.** After a clock that was over three periods fast is set right, a client that reaches only mirrors waits for the next list (`a_fast_clock_that_is_set_right_has_a_list_from_a_mirror_at_the_next_top`). One with a single named server asks up to nine more questions of it, and has no list while that reaches too few authorities.
