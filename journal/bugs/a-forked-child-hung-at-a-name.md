# A forked child hung at its first name

Found by a model that tested release 0.6.

**How it showed.** A program forked its workers just after it had opened a client whose mirror had a name. In one run, 8 of 240 children hung for good in clients of their own.

**Cause.** The fork copied the table of names while its mutex was held.

**Fix.** Each process claims a table of its own by its id, with no lock. There are 16, and only a line of forks without `exec` uses them up.

**Test.** `a_forked_child_does_not_wait_for_a_lock_that_its_parent_held`, which plays the fork by changing the table's owner. The tester's script, which needs the Python wheel, was not run again.

**Cost.** A child doesn't inherit the addresses that its parent last found.
