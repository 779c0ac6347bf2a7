# `status` forgot a split after 12 rounds

**Found by** a model, by reading.

**How it showed.** `status` compares the authorities' last 12 rounds. An authority that had held a twin and replaced it said so only in its log.

**Cause.** The server keeps such a twin as the file `split`, but only a cache looked for that file.

**Fix.** An authority has an alert for as long as the file is there. One that stays on a second chain still differs in the last 12 rounds, or shows as behind.

**Test.** `status_tells_of_a_replaced_twin_for_as_long_as_an_authority_keeps_it`. It writes the file itself, and makes no real split.

**Cost.** One `stat` every 5 s.
