# A restarted archive gave a short table

**Found by** a model that tested the fix for partial tables. Release 0.6 has it too.

**How it showed.** An archive was down for eight periods. Asked after its start, before any authority had answered, it gave 4 of 12 rows with 200 and `lanternway-missing: 0`.

**Cause.** Only holes before the newest stored list were counted. The index also passed for whole while it lacked the newest list, even if that had brought a hole.

**Fix.** The archive notes when each source last had no newer list. For the periods since its own newest, a quorum of the authorities settles that there was none. Until then both tables are refused and `complete` is false. Once every source has answered or failed, tables come, and the header counts those periods. This also covers an archive that is cut off while it runs. A list that isn't yet indexed is added up on the spot.

Refusing whenever the newest list has expired was rejected. It misses a downtime of up to three periods, and refuses for ever once a network has ended.

**Test.** `an_archive_that_is_behind_waits_for_its_sources_and_counts_the_periods_that_none_tells_of` and `a_list_that_is_not_yet_indexed_has_its_row_and_hides_no_hole`.

**Cost.** While sources are silent, tables that reach past the newest list are refused until each request has timed out. A source's word holds for up to two minutes, so a table may lack a list that is younger than that.
