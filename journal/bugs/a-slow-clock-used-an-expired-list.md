# A slow clock used an expired list beside honest servers

**Found by** a model that tested release 0.6.

**How it showed.** A machine booted with the time of its last run, seven periods late. `follow` wrote the stored list to `--out` and asked nobody. `fetch` succeeded with `"stale": false` if its first guard was cut off, or in an outage, though the answer stated the true time.

**Cause.** `follow` slept until its clock said that a list was due. A server's time could move the client on only up to the top of its newest list, and beyond that it fed only a warning.

**Fix.** `follow` asks once as it starts, and tries again until somebody answers. Any time by which the newest list is expiring goes to the witnesses, and then to the authorities. [The design](../design/when-a-list-has-expired.md) has the rules.

**Tests.** `a_running_client_learns_at_its_start_that_its_list_has_expired`, `a_guard_that_is_cut_off_does_not_keep_a_slow_clock_on_an_expired_list`, `in_an_outage_a_slow_clock_has_no_list_and_none_after_a_restart` and `a_list_expires_on_time_under_a_clock_that_is_an_hour_slow`.

**Cost.** One request at each start with a current list. A lying guard can show the client to its witnesses once a period. In an outage of three periods, each client whose clock is over 5 s slow asks the authorities once.
