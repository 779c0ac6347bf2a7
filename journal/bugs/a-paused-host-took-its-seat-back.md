# A paused host took its seat back

**Found by** a tester, a model, as a lead from reading. It was reproduced in virtual time.

**How it showed.** A virtual machine is paused, and its operator starts a standby. When the first wakes, it takes the seat back. It recovers from six peers first, so no promise breaks, but the operator's choice is undone.

**Cause.** A host gives way to one that started later, and worked out its own start from the present time less its monotonic clock. That clock runs through a suspend, but not through a pause of the machine.

**Fix.** The start is fixed when three peers first agree with its time, and only a step back moves it afterwards. Fixing it at the start itself would make a host that booted on a slow clock give way to a dead one.

**Tests.** `a_paused_host_gives_way_to_one_that_started_during_the_pause` and `a_host_that_started_on_a_slow_clock_gives_way_to_no_earlier_one`. My first test paused only the process, which moves nothing.

**Cost.** None.
