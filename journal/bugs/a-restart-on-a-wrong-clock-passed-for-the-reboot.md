# A restart on a wrong clock passed for the reboot

**Found by** the simulator, with seed 200 of `clocks`, and listed as a known issue of release 0.6.

**How it showed.** An authority rebooted on a clock that was a day ahead, and restarted just before the next cut. Once its clock was right it sat that round out, and it was one of the last six.

**Cause.** The journal noted its first round only once the clocks agreed on it. Until then each start took itself for the first since the boot.

**Fix.** The first start journals its monotonic time, and later ones count from that. The note goes with the rest when another host may have outrun the journal.

**Wrong guesses.** At first every rule counted from that time, and the tests of voided pledges failed, since those need this run's start. The seed then still failed, because the simulator began its monotonic clock anew with each process. It now runs from the boot, as the real one does.

**Test.** `one_of_six_that_restarts_at_a_cut_after_a_reboot_on_a_wrong_clock_costs_no_period` was expected to fail, and passes.

**Cost.** One record in the journal.

## The same while lost

A lost authority that restarted before it had caught up gave up its journal too, since its number counted as stored only at the end. Now it counts once six peers that remember have shown it, as a newcomer's does. The test is `one_that_restarts_at_a_cut_while_lost_takes_part_if_six_peers_had_its_number`.

With fewer such peers it still sits out. In seeds 47 and 8800103 of `restarts`, seven or more have lost their disks, and only lost peers have heard its number. By reading, those aren't enough: a lost host may give way to an older host of its seat, which then tells our own older host that nobody has run since. So `lost_authorities_that_restart_after_a_cut_take_part_in_its_round` is still expected to fail.

### Why that stays

The model of hosts now has a host that registers and is still lost. If lost peers count as having its number, two seats and five changes of host are enough for an outrun journal to be believed: the lost peer gives way to its older host, as was reasoned above. The product's rule is safe with four changes, in 7.9 million states, and five did not fit in 7 GB.

Asking peers whether another host has spoken since would not do either, by reasoning. Take four seats that are lost and restart around a cut. In one run nothing else happens. In the other, their four older hosts run in between, catch up from each other and the two liars, and decide a list. The restarted hosts and the three others see the same in both, so taking part gives the second run two lists.

Seeds 8800103 and 8800143 of `restarts` were traced, and are the same case as 47. All nine lose their disks, and three restart 1 to 2 s after a cut, while a seat is still down and nobody has caught up.
