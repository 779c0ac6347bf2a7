# A delta that the path cuts had no stand-in

**Found by** the trial `streams`. A server whose key is unknown sends a delta in one reply, so a long one never passed a link that cuts connections.

Its snapshot comes in blocks. A client now asks for that when such a delta has broken off and nothing else is left, if it has no usable list or only that server. The test is `a_snapshot_stands_in_for_a_delta_that_is_cut_at_a_server_without_a_key`.

**Cost.** The whole snapshot, also when the delta broke off by chance.
