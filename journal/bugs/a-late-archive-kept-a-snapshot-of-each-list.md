# A late archive kept a snapshot of each list

**Found by** a model that tested the unchanged programs.

**How it showed.** Lists that were fetched backwards took 715 kB each, and not 4.6 kB.

**Cause.** The oldest two lists get snapshots, and each list in turn was the oldest. The same held for the long deltas.

**Fix.** Those files wait next to a hole until no older list has come for a period.

**Test.** `silent_fallbacks_hold_up_no_list_and_lists_that_come_backwards_get_no_snapshots`.

**Cost.** Until then, the oldest shelf's lists are further from a snapshot, and slower to read.
