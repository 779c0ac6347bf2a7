# An undone voiding lifted old uploads over the floor

**Found by** the model that made the lead of revisions outlast an undone voiding, as a lead. It was then played in virtual time.

**How it showed.** After operators had undone a voiding, an authority took a forgotten key's descriptor that was signed below the floor. Such a one can bring back a relay that has left. Its refusals also named a present that was a year too early.

**Cause.** Authorities told the lead by their list, but dated revisions by the network file, which had lost the voiding. So each descriptor seemed a year younger.

**Fix.** `Departures::edition` counts the voidings of both the list and the file, and a refusal names the time that the authority would tell.

**Test.** `the_floor_and_the_present_keep_the_lead_of_a_voiding_that_was_undone`.
