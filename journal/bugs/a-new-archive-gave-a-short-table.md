# A new archive gave a short table of totals

**Found by** a model that tested release 0.6.

**How it showed.** While it fetched older lists, `totals.csv` came with status 200 and most rows missing.

**Cause.** It waited only for the lists that were held to be indexed.

**Fix.** A table is refused while a list of its periods is being searched for. Refusing it for good would make one lost list cost every table, and an ended network denies nothing. So after the search it comes with the header `lanternway-missing`. Checking every path against the lists showed three more cases, which are refused too: a period that the chain skips and of which nobody has been asked yet, a family that only a lacking list would tell, and a period whose next list can't be read.

**Test.** `an_archive_that_catches_up_gives_no_part_for_the_whole` and `a_table_with_a_hole_comes_once_every_source_has_denied_it_and_says_what_it_lacks`.

**Cost.** After a start, an archive that began late refuses its whole table until its sources have answered.
