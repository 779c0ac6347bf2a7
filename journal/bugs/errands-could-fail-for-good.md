# Errands could fail for good

**Found by** models that tested and read release 0.6.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After its guards had changed their onion keys, a sleeping app never got a list | Only the expired list's key was taken | The keys are dropped once three guards have shown others, or a download has reached none | `guards_that_have_new_keys_still_run_errands` |
| A guard that stalled held the client for two minutes | Guards were passed over only at a download's end | That happens once no server has been heard for the silence limit | `a_guard_that_stalls_is_passed_over_at_the_first_silence_limit` |
| Three guards that withheld left it without a list | The turns began anew after three, so that an outage wouldn't show it to all | After six rounds the spares join, one for each two rounds | `a_spare_guard_gets_the_errand_once_three_have_withheld_six_times` |
| With its clock set back, a client of maps got neither a circuit nor an errand | Its map seemed usable, which ruled errands out | Until a server has answered, errands take turns with paths after four failures | `a_map_that_only_a_slow_clock_calls_usable_does_not_rule_out_errands` |

**Cost.** Whoever is at a guard's address, or on the path, can have the key check dropped, and then learns what a guard does. A long outage shows the client to its spare guards. A guard that breaks circuits at a client's start can learn which servers it asks.
