# A second `--leave` was refused just after a move

Found by a model that tested the agent on real processes.

In one period a relay moved, a copy of its key left from the listed address, and the relay's own folder left from the new one. The last was refused for want of a probe, though the first farewell stood.

Any certified farewell ended the key's run, wherever that had been. [Runs are now kept by address](a-former-tenant-held-its-entry.md), so each address has its own farewell.

The test is `after_a_move_it_may_leave_once_from_each_address_in_either_order`.
