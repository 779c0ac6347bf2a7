# A passed-over list is left late

**Found by** a tester, a model, on real processes.

**How it showed.** With periods of 24 s, 48 clients that held a passed-over list switched 0.1 to 1.4 s after the top.

**Cause.** No delta fits their list, and servers give the next list's snapshot only from its top. So `follow` waits for the top and the allowed skew.

**What was tried.** In the test, with periods of an hour, the client switches 10.3 s after the top. Neither attempt was kept.

| Attempt | Result |
|---|---|
| Ask at the top, without the skew | It switched after 0.3 s, or 3.3 s if the servers' clocks were 2 s slow. A request that begins at the top can't end by then. Such servers also offer the old snapshot, which only a victim would leave unread |
| Fetch the servers' list before the top, as a base for the delta | It fetched the twin, which marks a victim, and which `a_running_victim_gets_the_next_list_and_never_the_twin` forbids. The prototype also switched far later, and I didn't trace why |

Servers could give a snapshot ahead of its period. But nearly all who asked for one would be victims, and its blocks come in plain text.

**Test.** `a_running_victim_switches_at_the_top` is expected to fail.
