# Silent servers hold up a mirror that is back

**Found by** a tester, a model, on real processes.

**How it shows.** A client's packets to the servers are dropped, and its mirror has missed two lists. Once the mirror is up to date, 7 of 12 clients took over 15 s to get a list, and one took 38 s. With servers that refuse connections, none took over 1 s. In virtual time, with six servers and periods of a minute, the longest wait was 19 s.

**Cause.** A list seems late only if it is the one list missed. Otherwise the client waits out the servers, and asks the mirror no more than every 30 s.

**Attempts.** Each changed one line, and cut the longest wait in virtual time to 8 s or less. Neither was kept, since each harms a client on a slow link whose first mirror lags.

| Attempt | What it broke |
|---|---|
| A list seems late however many are missed | A mirror that had stopped at the list held had another's deltas of 16 s cut off in each poll. The client didn't catch up. No test of mirrors showed that, so `a_mirror_that_stopped_at_the_list_held_cuts_off_no_slow_deltas` is new |
| Nobody is cut off, but a mirror that lags is polled as for a late list | To hide its lag, a client that is behind fetches the mirror's last deltas at each visit. It did so four times in 15 s instead of once, beside the download that it needed |

It seemed that a fix needed polls which pause while another source makes progress, without telling the mirror of that. That was a wrong guess.

**Fix.** The second attempt failed only because a poll was costly. A poll now passes over the lists that the mirror had at its last visit, so it takes a 404 and the index. That follows from the mirror's own words, and so tells it nothing.
With cheap polls, every source that has ended is polled at one interval, and nobody is cut off for a late list. The rules on when a list "seems late", and two of the three allowances, are gone.

**Why mirrors are still raced outside the download machine.** The machine deals one body's blocks among sources. A mirror has other files, and what it has sent may never be resumed elsewhere, or two sources could recognise the client. So the two could share only the order of asking, and that was not built.

**Test.** `silent_servers_do_not_hold_up_a_mirror_that_is_back_after_two_missed_lists` passes, and so does the test that each attempt broke.
