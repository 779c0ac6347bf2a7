# After its fast clock was corrected, an authority refused every upload

Found by a model that tested the authorities on real processes.

## How it showed

An authority booted an hour ahead, and its link stalled for 0.6 s before the clock was put right. It then voted in every list, looked healthy, and answered every upload with 503.

## Cause

On full links the pacer leaves the links to the next round. It kept the highest round and time of day that it had seen, and both were an hour ahead.

## Fix

The end is kept by the monotonic clock, and the round is forgotten at that end. The first change alone would have left the future round in place, and it would have outranked every true one. The fix costs nothing.

## Test

`links_that_were_full_by_a_fast_clock_are_left_only_to_true_rounds`.

## Other readings that an authority keeps

These were checked by reading.

| Reading | Verdict |
|---|---|
| The start of the run | Wrong twice: for [a standby](an-earlier-host-took-the-seat-back.md) and for [the fallbacks](slow-boot-clocks-skipped-the-fallbacks.md) |
| A host's number | It only ranks hosts, and a later host takes one above it |
| The round of the last loss | `redate_loss` brings it back |
| The time of the stored shares | A wrong one can at most keep or clear a backlog once |
| A hand-over's countdown | It is used only for the period that it names |
| The dates of questions to peers | They only match answers to questions |
| The last period of the uptime history | One that is far ahead holds nothing up |
| The round in which a recovery ended | It is kept beside the newest list's period. A voiding of that round alone, after a recovery on a wrong clock, would go unnoticed. That wasn't played |
