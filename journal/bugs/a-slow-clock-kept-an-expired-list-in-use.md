# A slow clock kept an expired list in use

**Found by** a model that tested the unchanged programs.

**How it showed.** With a slow clock, `fetch` stored the current list and delivered one that was four periods older.

**Cause.** A list proves only its cut, at which the older one was still usable. The servers' times went only into a message.

**Fix.** If by a server's time the list in use expires before the switch, the client asks the authorities, and moves its time on to theirs. If they can't be asked, most servers' word counts, but only against a clock that a list has proved slow. The time never moves past the next list's top, so no lie leaves the client without a list.

**Cost.** Such a client is seen by the authorities. If it can't ask them, its only server can make it switch early, by at most the time from the cut to the top and the skew.

**Test.** `a_slow_clock_does_not_keep_an_expired_list_in_use_beside_the_current_one`, and `caches_that_give_a_late_time_do_not_end_the_use_of_a_good_list` for the other side.

**Rejected.** Refusing the old list on the servers' word would let a cache take a good list away.
