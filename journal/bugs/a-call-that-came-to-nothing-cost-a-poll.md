# A call that came to nothing cost a whole poll

## How it showed

On separate machines, with `grown-tenth-late`, a late list reached 90% of 300,000 clients in 2.5 s, and 99% only in 7.3 s. About 2%, all with datagrams, finished in a bunch that began 6 s after the first cache had the list. That is one poll's interval.

The first guess was a lost fragment and a timer of 5 s. But simulations with the same loss, with 200 caches, or with shorter deltas had no tail. The clue was that none of the 1,096 real clients was in the bunch, where 23 were to be expected.

## The causes

**In the lab.** Light clients share sealed questions. One that is called asks on the port of its last denial, and it did so with the very same bytes. A cache takes that for a repeat, and for 2 s it sends the same reply, which was "nothing newer".
A simulation shares no questions, so it couldn't show this. The cache also skipped a key agreement for such clients, and let them pass its line, so earlier figures of late lists on sockets are somewhat off in both directions.

**In the client.** A call ends the other watches. A download that begins with a call goes on to the other guards if the caller fails. One that was already running, because it waited for a swamped fallback, had their denials on record, and asked none of them until its next poll.
So a guard that called and then denied the list, or went silent, cost a poll, which is 90 s with hourly periods unless the download ends sooner.

## The fix

A call makes the guards' denials outdated. Once no guard's question is on time, those guards are asked again, one after another. Each guard can call only once for a list, so that is bounded.
Making new watches after a pause would have taken three round trips more, and a crowd in long lines would have done it for nothing, so that wasn't built.

A light client takes its questions for each server from four sets in turn.

The tests are `a_call_that_comes_to_nothing_during_a_download_leads_to_the_other_guards`, whose worst delay was 4.1 s and is now under 1.5, and `a_clients_next_question_to_a_server_is_another_whomever_it_asks_between`.

## Results

This is one run each **on sockets**, with both fixes together, on four busy cores. It is `grown-tenth-late` with 2,000 clients, 2,000 relays, 20 caches and periods of a minute. The partition ends 1 s after the top, and two of the four fallbacks are paused from the cut on.

| Seconds | Before | Now |
|---|---|---|
| From the top until 99% of fast clients with datagrams have the list | 7.4 | 3.4 |
| The same without datagrams | 7.1 | 6.8 |
| From publication until 99% of all have it | 4.9 | 3.3 |

## What is left

The separate machines had a second, flat tail: 1.8% of the clients, real ones too, took from 3 to 6 s. It wasn't traced. A caller that is swamped or a lost join would explain it, and this fix covers those, but that load hasn't been run again.
The tail of clients without datagrams beside paused caches, in the table, wasn't traced either.
