# An old descriptor brought back a relay that had left

**Found by** a tester, a model, that checked a record of real processes under faults.

**How it showed.** A relay left by revision 2 and was dropped, while its agent ran on. Two authorities woke from a pause of 31 periods, and it was listed again with revision 1. That happened once, and a second tester repeated it with paused authorities. Posting the old descriptor again has the same effect.

**Cause.** A dropped key may begin its revisions again, so authorities forgot it. A descriptor's date is good for two hours, which outlasts the 24 lists of a farewell if a period is under five minutes. An hourly network never had the fault.

**What failed.** I had authorities keep the date of a dropped entry for those two hours, and refuse a lower revision that was signed before it. That passed the test and the first tester's script, and was taken back for these reasons.

- An entry also vanishes when its list is undone. The rule then barred the renewal of an acknowledged upload, which was lost. `it_does_so_too_if_a_final_document_that_listed_the_later_one_is_undone` showed that.
- My first version kept out an agent of 0.5 with a slow clock. Where only some authorities had the date, `--once` from a new folder also gave up, 4 times in 12.
- It didn't help after restarts, or if the agent's clock was fast or the farewell's slow. The old descriptor is then dated just as an honest return would be.

Sparing renewals would end only the first of these. To keep a relay out, stop it or retire its key.

**Test.** `a_descriptor_from_before_a_farewell_brings_no_dropped_relay_back` is expected to fail.
