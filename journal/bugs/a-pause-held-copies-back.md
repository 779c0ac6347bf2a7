# An authority's own pause held back the copies that it needed

**Found by** a model that tested the fixes, by reading. It was then played on one authority in virtual time, and is real.

**How it showed.** After a pause of 20 s with a request open, the authority took that peer's answers to need 20 s. For the next 40 s it asked that peer for no upload that another owed it, even for a vote. A silent liar could be that other.

**Cause.** [The wait before a copy](catching-up-can-miss-the-deadline.md) was twice the time of the peer's slowest recent answer, with no limit, and measured across the asker's own pause.

**Fix.** An authority that runs more than a grace later than it had asked to was paused, and counts an answer's time only from then. The time is also at most two views, since liars can fill a link for a while and then stop.

**Tests.** `its_own_pause_is_not_taken_for_a_peers_slowness` and `one_very_slow_answer_holds_copies_back_for_four_views_at_most`.

**Cost.** Where answers take over 5 s, some uploads are fetched twice.
