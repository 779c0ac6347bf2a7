# After `--leave` as root the agent never started again

A model that tested the operator's tools on real processes found it.

The command replaced `descriptor` with a file of the same mode that was root's, and the agent's user couldn't read it.

A file that is replaced now keeps its owner, and a new one gets its folder's. `--leave` and `--retire` make no `documents/`, which would be root's too.

The test is `a_file_keeps_its_owner_and_a_new_one_gets_its_folders`, which shows the fault only when root runs it. The fix costs nothing.
