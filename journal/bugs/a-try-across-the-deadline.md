# A try that began before the deadline left no time for the witnesses

A model that ran the whole of CI found it. `one_honest_fallback_of_eight_brings_the_list_by_its_top_whatever_the_others_do` failed 14 of 170 runs.
With one guard that lacked the list and three silent ones, 7 of 10,000 clients missed the top.

## The cause

A try that begins before the list is due asks no witness. One that began just before the deadline waited for its silent guards, and ended well after it.
`Retries::handle_miss` shortened the next pause only if *some* witnesses had been asked, and took "none" for "all have been heard". So the client paused for a whole poll's interval, which lasted almost to the top.

The first guess was that the download itself lasted until the top, and needed witnesses added as the deadline passed. But a download that is still running then makes its last call to all of them.

## The fix

Before the top, a client that has heard no witness pauses for a quarter of the time that is left at most, as one that has heard some does. It costs no request, since the same try only comes sooner.

`a_try_that_begins_just_before_the_deadline_leaves_the_witnesses_time_before_the_top` starts 400 clients 2 ms before the deadline. It fails without the fix.
