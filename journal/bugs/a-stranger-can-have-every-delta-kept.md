# A stranger can have every delta kept

**Found by** a model that read the code. It is open.

**How it shows.** The 200 MiB of a list's replies bound only what is built unasked. These are the bytes of all that a real cache gave, and so kept, for a week of 8,000 relays. Each is from one run.

| Churn | Clients' deltas | Servers' deltas | Deltas to parents |
|---|---|---|---|
| The usual | 12 MB | 15 MB | 0.5 MB |
| A quarter of the keys change in each period | 66 MB | 70 MB | 12 MB |

By proportion, 50,000 relays need 170 MB with the usual churn, and 0.9 GB with the other. So it takes a large network in which most relays change within days. There is one reply for each list held and each form, so a stranger can add none that honest askers couldn't need.

| Option | Verdict |
|---|---|
| Drop the reply that was used longest ago | A stranger could then force builds without end, on the thread that takes new lists |
| Send the snapshot once the room is full | A stranger who fills it first would have every client sent a snapshot |
| Past the bound, build within the share of [resumed downloads](one-stranger-took-the-room-for-resumed-downloads.md) | Built, with the bound cut to 20 MB for the second cache above. One address asked three times for each client's delta, and 55 to 62% of its requests got none, against none before. Honest clients would draw on that share too, so it trades memory for refusals in plain use |

**Test.** `a_stranger_who_asks_for_every_delta_does_not_have_them_all_kept` is expected to fail.
