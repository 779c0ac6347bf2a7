# Silent guards stayed behind a firewall that rejects datagrams

**Found by** a model that ran real clients over modelled links, with all four guards out of reach.

**How it showed.** Where the client's own firewall rejected datagrams, it reported no fault and drew no guard. Each refresh took 12 s and was seen by two witnesses. That was so in all eight runs, at round trips of 10 to 700 ms, and release 0.5.1 drew no guard there either. Where datagrams passed or were dropped, the second refresh took two or three round trips.

**Cause.** A silent server is blamed when its last question ends. A rejected datagram stays open, since the server may be restarting, and blames nobody. It ran out with the stream, and just after it. So the stream wasn't the last, and the server never counted as failed.

**Fix.** A rejected datagram no longer counts as another question.

**Why no test saw it.** The tests' link let a server's barrier hide the client's own, so a datagram to a silent server was never rejected. The nearer barrier now comes first.

**Test.** `guards_that_are_out_of_reach_while_the_link_works_earn_one_more` has that case, and failed on it before the fix.
