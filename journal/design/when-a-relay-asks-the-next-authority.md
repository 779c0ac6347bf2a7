# When a relay asks the next authority

A paused or cut-off authority accepts the connection and never answers, and three may be in that state. An honest origin
may also need up to 10 s to say that it found no quorum. So a relay can't tell slow from dead.

| Option | Result |
|---|---|
| One at a time, with a 15 s limit | Three silent authorities cost 45 s, most of a one-minute period. Not built |
| One at a time, with a short limit | Throws away a receipt that was about to come, and never succeeds on a network slower than the limit. Not built |
| Ask the next after 2 s, and leave the first open | Three silent ones cost 6 s (`one_good_authority_among_silent_busy_and_lying_ones_is_found`). Chosen for a relay (6953039) |

## The wrong guess

I assumed that what suits one relay suits the swarm, which shares the code. The swarm keeps 768 uploads open. Once the
authorities certify fewer than about 400 a second, each upload waits more than 2 s and is sent again elsewhere, which halves
the rate, which sends it a third time. On an idle machine this never shows.

Receipts before the first vote, 26 s after the start, with `lanternway up` at 8,000 relays pinned to two cores of a machine
with nine times more runnable threads than cores. One run each, side by side, on 02097c8 with the wait made adjustable:

| Wait before the next authority | `--period 3s` | `--period 10s` |
|---|---|---|
| 2 s | 374 | 204 |
| 15 s | 1,168 | 1,804 |

So the wait is the caller's choice (1b61147). The agent keeps 2 s, and the swarm waits longer than an origin tries.

## Revisions

An authority that already has a revision answers 409 with the number to exceed. Believing it lets one liar answer
4,294,967,294 and retire the relay's key for good. A bound on each step only slows that down, since a relay retries all
through an outage. The agent takes the third-highest figure, which an honest authority has reached, and otherwise adds one.
