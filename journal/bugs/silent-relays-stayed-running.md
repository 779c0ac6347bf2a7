# When all relays stopped on silent hosts, they stayed `Running`

It was left open by [an earlier fix](stopped-relays-stayed-running.md) of what a model that tested the merge had found.

An authority that hears from no relay can't tell whether the fault is its own, so it abstained for ever. But six can tell together, since two liars and three that are cut off make five.
A vote now has a bit for each relay on which it abstains for that reason alone, and merge version 4 takes `Running` from a relay with six such bits.

The bit is set only once the silence has lasted across three more documents. Counting periods would let authorities that all return from a partition empty the list before their first probe is answered.
A time limit at each authority was ruled out, because two liars and two authorities with a bad firewall could then empty the list.

The cost is that the list loses every relay if six authorities can reach each other and no relay, though clients might. Second addresses and test downloads keep the old rule: an authority without IPv6 must have no say,
and if no cache serves, clients have none to turn to.

The tests are `relays_that_all_stop_on_silent_hosts_lose_running_once_six_authorities_agree` and `a_silence_in_which_no_document_was_made_costs_no_relay_its_flag`. I had guessed that it takes six documents, and it takes seven.
