# When all relays stopped, some stayed `Running` without end

A model that tested the fixes to uploads and the merge on real processes found it.

## How it showed

All ten relays of a network stopped, and their ports refused. Five were still `Running` after 30 documents.

## Cause

An authority [disregards failures while nothing answers](an-authority-voted-its-own-outage.md). That had no time limit, and a refused connection counted as silence.

## Fix

A refusal shows that the authority's network works, so it ends a silence and lets the three periods of doubt run. A silence that goes on excuses failures for two and a half sweeps.
After that only release 0.3's rule is left, which needs 8 running relays to fail. If that many fail and no host replies, they stayed `Running`, as in 0.3, until [a later fix](silent-relays-stayed-running.md).

The cost is that an authority whose own firewall rejects every probe votes the relays down after three periods.

## Test

`when_all_relays_stop_and_their_hosts_refuse_they_are_doubted_for_three_periods`, `a_silence_does_not_keep_the_last_few_relays_running_for_ever` and `a_sweep_notes_that_closed_ports_have_refused`.
