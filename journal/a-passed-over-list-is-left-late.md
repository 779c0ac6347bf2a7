# A passed-over list is left late

**Found by** a tester, a model, on real processes.

**How it showed.** With periods of 24 s, 48 clients that held a passed-over list switched 0.1 to 1.4 s after the top.

**Cause.** No delta fits their list, and servers give the next list's snapshot only from its top. So `follow` waits for the top and the allowed skew.

**Fix.** None has been tried. It needs a request for a snapshot ahead of its period, which released servers don't have.

**Test.** `a_running_victim_switches_at_the_top` is expected to fail.
