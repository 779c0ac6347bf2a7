# `status` blamed one authority when none had voted

A model that tested the unchanged programs as real processes found it.

## How it showed

With all nine keys expired, `status` called only one authority missing.

## Cause

A peer's vote was due once any had come, and the reporter's own at the cut.

## Fix

If it knew that it couldn't vote, and a quorum that it heard cast none either, the alert says that nobody was seen to vote. The first attempt excused it whenever no vote came, and so excused one that had been paused.

## Tests

`when_nobody_votes_the_reporter_is_not_singled_out`.
