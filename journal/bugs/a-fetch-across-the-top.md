# A `fetch` across the top of a period settled for the old list

Found by a model that tested clients and connectors on real processes.

## How it showed

On a healthy network it called its list stale, and said that no newer one was found.

## Cause

A refresh read the clock only at its start.

## Fix

If a period has begun meanwhile, it downloads once more.

## Test

`a_refresh_that_runs_across_the_top_gets_the_new_list`.

## Cost

Such a refresh takes a second download.

## The top could also pass during the save

Once in 200 runs on overfilled cores, a `fetch` again reported a stale list though a fresh one was served. That run left no more than this, so its cause is not proved.
Reading found one way. The clock was looked at when the download ended, and the refresh then weighed the servers' times, tried unheard guards again and saved, which takes seconds on a full machine.

It now looks once more as its last step, and still goes on only once. `a_refresh_gets_the_new_list_whichever_look_at_the_clock_first_shows_the_top` moves the top past each reading of the clock in turn.
The top can still pass while `--out` or the annex is written. The report of a stale list is then true, as it would be a moment after any exit.

## A long pause failed the refresh

A tester, a model, saw one paused `fetch` fail with an expired list and blame nobody. If the pause came after the download, the refresh took the period after the pause for the one that it had asked for, and so didn't go on. It now counts from what the servers answered. `a_refresh_gets_a_list_whichever_look_at_the_clock_ends_a_long_pause` puts ten periods before each reading of the clock in turn, and failed at the 74th.

## The next list left a stale one in use

Another tester found a second way to a stale report, in the last 5 s of a period. A cache with a fast clock sent the next list to a client that was two behind. That is taken without its parent, as its top is waited for, but the refresh waited only if it had no list at all. It now also waits with a stale one (`a_refresh_waits_out_the_seconds_for_which_the_next_list_leaves_it_a_stale_one`). Such a refresh takes up to 5 s more.
