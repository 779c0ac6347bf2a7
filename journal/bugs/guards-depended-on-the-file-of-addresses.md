# Guards depended too much on the file of their addresses

**Found by** a model that read the store. Tests then showed both faults.

**How it showed.** With `guard-addresses` or `guard-pins` unreadable, a client of whole lists had no path, though its guards need neither. And a dormant client in a shared folder wrote a moved guard's old address back, so the next map lost that guard.

**Cause.** The three files were read all or nothing. A save took stored addresses only for guards that had none.

**Fix.** A start uses what `guards` alone gives: the directory guards, and the path guards unless some are aliases. A save takes any address that another client has changed since the last one.

**Cost.** None.

**Test.** `guards_that_have_ids_need_no_other_file` and `a_client_with_an_older_list_does_not_move_a_guard_back`. Both failed before.
