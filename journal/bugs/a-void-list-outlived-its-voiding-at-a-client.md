# A void list outlived its voiding at a client

**Found by** a tester, a model, that ran the runbook for void periods beside real clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client of mirrors had seen a list of the future expire. With the new network file, it refused every true list until that period | The stored note of an expiry bars all earlier lists, and outlived the void one | A note of a void period is dropped | `the_expiry_of_a_void_list_bars_no_true_one` |
| A list that the client had given up stayed in `--out` | Only its expiry removed the file, and that was far ahead | A list that was given up counts as expired while it is of the far future | `a_list_that_is_given_up_counts_as_expired` |
| One list of next year ended the time of all path guards, and the voiding didn't bring them back | Only lists dated them | Against a list far ahead of it, the machine's clock keeps a guard that is listed and whose id is known | `a_list_of_next_year_costs_a_client_with_a_right_clock_no_guard` |

Going by the machine's clock alone would leave a device that always boots in the past with guards that have left, and with addresses that strangers have taken. Now such a device keeps its listed guards for longer, if its clock lies within their lifetime. Spares that a client of maps has never contacted are still replaced, which shows nobody anything.

The first came with the note, after release 0.6.

## What those fixes left

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second tester gave the list up in a run without `--out`. Later runs left it in the file | That it was given up was known only in memory | A list that is far ahead of the clock, and later than any held, also counts as expired once most servers of a download deny its time. The client would refuse it on the same evidence | `a_list_of_the_far_future_that_this_run_never_held_is_removed` |
| The list of next year also replaced the directory guards | I had left those, since the doubt shows the client to its witnesses anyway. But each such list was a new draw among the caches | The path guards' rule: the machine's clock keeps one that is still listed | `a_list_of_next_year_costs_a_client_with_a_right_clock_no_directory_guard` |

Storing what was given up would miss a file that a client with another folder wrote. Going by the clock alone would let a slow machine remove a true list, so the file stays while no server answers. The first version took the median of any number of words, and a third tester had one unsigned `Date` remove a true list under a slow clock. It now takes a majority of sealed times, and at least two (`such_a_list_stays_while_too_few_servers_tell_the_time`). So a client of one server, or of mirrors, leaves such a file to the run that gave the list up.
