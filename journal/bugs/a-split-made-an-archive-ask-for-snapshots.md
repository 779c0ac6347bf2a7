# A split made an archive ask for needless snapshots

**Found by** a test that failed once on a busy machine.

**How it showed.** `a_source_whose_signatures_show_the_list_held_is_asked_for_no_snapshot_and_one_with_a_twin_is` waited in vain. The first guess was that the archive had moved on and missed the twin.

**Cause.** A source was compared only with the archive's newest list, and of two twins that is the one with the higher digest. If the twin was stored first and won, the source of the other list was asked for a snapshot. The test's source has none. A real one would have sent it, so nothing was lost.

**Fix.** A source is compared with each list of the latest period.

**Test.** `a_source_that_has_the_second_list_of_a_split_is_asked_for_no_snapshot_either`.
