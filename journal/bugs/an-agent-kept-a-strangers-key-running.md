# An agent kept another descriptor of its key running

A model that tested relays on real processes found it, and so did one that reviewed uploads.

After a move by host name, or a trial on a second host, the list had an onion key that the relay didn't have. It stayed a guard, and the agent said to stop a copy that didn't exist.

The agent took an entry back only once it wasn't `Running`. At its own address, its own answers to probes kept the entry running.
It now takes back an entry that has its own address and probe port, if an authority's probe has arrived in the last half period. Without that condition the old host of a move would fight
for the entry until it was stopped. The truce between such uploads still doubles.

The tests are `an_entry_is_taken_back_if_only_this_agents_answers_keep_it_running` and `it_replaces_an_old_onion_key_that_is_listed_at_its_own_address`.
Two live hosts behind one address now take turns, in the end once in 64 documents.
