# A failure in the founding cost `Stable` after a restart

We found this while looking for the cause of [an old observation](../design/watching-the-list.md): after restarts under load, one authority denied `Stable` to 1,110 of 8,000 relays. It has the same signs, since only authorities that had missed rounds were hit, and it lasted. That run wasn't kept, so we can't show that this was its cause.

**How it showed.** A relay failed one probe of one authority in the founding. The authority later missed some rounds, and from then on voted against `Stable` for it.

**Cause.** Time counts from the founding's end, and a relay was taken to have been up since then if its run was as long. Rounds that the authority misses add nothing to a run, so the old failure seemed to be a later one.

**Fix.** Failures in the founding aren't recorded.

**Test.** `a_failure_in_the_founding_costs_no_vote_of_an_authority_that_misses_later_rounds`.
