# `status` blamed one authority when none had voted

A model that tested the unchanged programs as real processes found it.

## How it showed

With all nine keys expired, `status` called only one authority missing.

## Cause

A peer's vote was due once any had come, and the reporter's own at the cut.

## Fix

Its own is due only if some vote has come. Otherwise the alert says that nobody was seen to vote.

## Tests

`when_nobody_votes_the_reporter_is_not_singled_out`.
