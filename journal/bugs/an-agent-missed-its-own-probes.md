# An agent thought that no probes came

**Found by** a model that tested the agent and running clients.

**How it showed.** Another host uploaded once for the same address, and was gone. The running agent answered every probe, and never took the entry back.

**Cause.** At each document it looked back half a period, to the cut, since earlier probes may be from before the address passed to the other host. But a sweep takes a whole period, and all of one relay's probes can come in its first half, period after period.

**Fix.** It looks back to the cut of the first document that showed the other descriptor here, and at most a period and a half. So such a relay is taken back at the second document. A plain longer look was not taken: a host that has just lost its address would then take the entry from its successor.

**Test.** `probes_early_in_each_period_count_unless_they_ended_before_the_other_hosts_upload`.
