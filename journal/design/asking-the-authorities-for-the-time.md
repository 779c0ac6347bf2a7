# Asking the authorities for the time

## The problem

Each machine counted its own revisions. An upload that got no receipt could therefore outrank a later one from another folder, and authorities repaired that from private memory of dates. The repair needed right clocks at the relay, and the README had a failing test for each way in which those can be wrong.

A revision is now the authorities' time. This entry covers how an authority tells it and how an agent signs it. [The format](../../docs/formats/uploads.md#the-time) has the rules.

## When an authority tells the time

| Option | Verdict |
|---|---|
| Its clock, as testimonies had it | One wrong clock and two liars are the median of five answers |
| Its clock, while five peers agree with it | The first design. If one of the last six has a wrong clock, nobody has five such peers, and all receipts stop. They didn't before |
| The time by which rounds open | It is the fifth latest of the peers' clocks, so one liar among the last six can set it back at will |
| **The median of the clocks that it has heard, and nothing while that is unclear** | Chosen. A wrong clock is corrected, and costs no receipt |

None of the first three was built. My first version of the last was silent only if the middle clocks were a period apart. A model that attacked it by reading found a hole: a clock that is 50 s fast, and hears two liars and three right ones, is one of the two middle clocks and tells its own time. Two halves that are over a skew apart now silence it.

One hole stays. Three honest clocks that are wrong together are a majority with two liars. They tell their time if it is under a period off, or if they hear at most two right clocks. Asking for six clocks that agree would close it, but from inside that looks just like a wrong clock among the last six, which is far more likely.

## The lead

Clocks that sign future periods also tell agents a future time. Once they are put right, revisions would fall. In a model of 2,000 runs with voidings and no lead, 13 had a displaced upload and 7 a revived one.

| Option | Verdict |
|---|---|
| Operators state a lead in the network file | Release 0.5.1 refuses a file with an unknown key. The right figure also depends on when each operator runs the command, and they compare fingerprints |
| The list records it | That needs merge version 7, and no list exists just after a voiding |
| From the last void period back to genesis | It needs no new field, but one voiding of a network that is ten years old would use up ten of the 79 years that revisions have left |
| No lead, and the agent signs nothing that its own clock finds two hours off | Relays with wrong clocks would get no receipts, and relays under the same bad time server would still sign ahead |
| **A year for each run of void periods** | Chosen. A signing key lasts a year by default, and tells no time past its end |

The price is that a revision is no longer a date once periods have been voided. So authorities take the time of signing from the descriptor's date, within the bounds that its revision gives.

Relays seldom replace their network files, so the lead must be in the signed answer. A testimony has no room for it, and authorities of release 0.5.1 pass on no query or other path. The nonce is all that reaches the asked authority unchanged, so its first eight bytes mark the question. An origin then can't fetch an answer without the lead from one that knows it.

## What the agent believes

| Question | Answer |
|---|---|
| The third highest of five answers? | The median of all that have come, and it stops early only when five agree. Authorities of release 0.5.1 tell wrong clocks as they are |
| Three authorities' word on a higher revision? | Only up to two hours past the time or the list. A 409 isn't signed, so the path could have ended a key by naming the last revision |
| A revision in its folder that is a second ahead? | It waits for that second. Signing ahead would lengthen the margin |
| Its own clock? | It decides only whether a key has expired. Two liars and one old key could otherwise tell any lead |

A relay that reaches one authority would have waited 2 s for the time, and then up to 16 s for silent authorities to take its upload, which is most of `--timeout`. Those that were silent on the time now get the upload last, so it goes out after 2 s.

## The cost

This is the time that `relay --once` takes, with the two agents run in turn against nine authorities on three cores of a busy machine. The earlier agent was a release build, and the new one a debug build.

| Round trip | Authorities | Runs each | Release 0.5.1, median (range) | With the time |
|---|---|---|---|---|
| Loopback | Release 0.5.1 | 20 | 0.117 s (0.035 to 0.225) | 0.111 s (0.051 to 0.215) |
| 100 ms, simulated by a proxy that also delays each handshake | New | 15 | 0.482 s (0.439 to 0.575) | 0.699 s (0.644 to 0.870) |

So it costs two round trips, one of them TCP's handshake. Sending the upload on a connection that told the time would save that one, and wasn't tried.

The lab's relays share one answer for a quarter of a second, so its figures lack this round trip, and the nine signatures and connections that each try costs the authorities. `up` resumed a folder of release 0.5.1 with 8,000 relays, and its list had 8,030 entries after five periods, all with timed revisions.

Repeating `--leave` now makes a new revision, since only that outranks a return that got no receipt. And the agent can no longer tell from a conflict that a relay has returned at another address, so the refusal names that possibility each time.

## Tests

`timing.rs` in the agent's tests fails under each of nine changes that take one rule out. `one_key.rs` has a liar keep real agents' uploads, under clocks that are up to a day off. I guessed that the scripted authorities would need few changes. Those that shared one port had to get nine, since each must now sign.
