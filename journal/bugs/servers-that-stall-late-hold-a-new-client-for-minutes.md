# Servers that stall late hold a new client for minutes

**Found by** a model that tested the fix for [trickles](trickles-showed-a-new-client-to-sixteen.md), on real sockets.

**How it showed.** A new client fetched through a SOCKS proxy. The first twelve servers that it dialled sent 2.5 or 3 kB/s, and fell silent once about nine tenths of the snapshot had passed. Two minutes later none of ten such clients had a list, or had asked an authority. Left to run, five took 178 to 579 s. Those of release 0.6 took 135 to 339 s. If the twelve never fell silent, clients took 36 to 50 s.

**Cause.** [Streams that look starved](starved-streams-showed-a-client-to-every-witness.md) are believed for a minute, and after that while the rest would take under a minute at the mean rate. With a twentieth left, that holds for nineteen minutes, even if nothing more comes. In a trace in virtual time, the client still expected the rest in 4 s after 160 s of silence. While it believes an update, it asks no thirteenth server, and spares the authorities until most fallbacks count as dead. So it only dialled the same servers again.

**Fix.** After the first minute, the mean rate counts only if bytes have come within the silence limit.

## What was tried

These are the longest times **in virtual time,** with one seed, over 126 mixes of rate, moment of silence and hints. All 22 caches fall silent, and the policy is that for proxies.

| Rule | Longest, s |
|---|---|
| Before | 213 |
| The first guess: a new dial no longer puts off the loss of links that have answered (`Offer::handle_time`) | 213 |
| Only a promised wait puts that off | 209 |
| Silence ends the excuse, in the first minute too | 98 |
| That, and silence ends all belief in an update that has no lines | 98 |
| **Silence ends the excuse after the first minute** | 108 |

The first minute stays as it was. It was measured behind policers, where streams back off for many seconds, and I did not measure the stricter rule there.

On real sockets, the ten clients of the first case now took 67 to 108 s in all, in one run on busy cores.

**Cost.** Those clients were seen by 13 to 15 servers, and four of them asked an authority. The design allows that for a download that stalls.

**Tests.** `caches_that_trickle_and_then_fall_silent_hold_a_new_client_for_under_two_minutes` failed before the fix, with 213 s.

**What remains.** The silence limit through a proxy is 30 s, and further witnesses are then asked one at a time. So `caches_that_trickle_and_then_fall_silent_hold_a_new_client_for_under_a_minute` is expected to fail.

## What it may cost

A later tester, a model, put a gap of 15 s into the first downloads of 30 clients on policed links, on real sockets.

| | 0.6 | Before this fix | With it |
|---|---|---|---|
| Median wait, with periods of 40 s | 104 s | 121 s | 181 s |
| Not done in 230 s | 0 | 6 | 11 |
| Median of the servers that saw one, with periods of 100 s | 12 | 14 | 14.5 |

With the longer periods nobody was slower. The cause wasn't traced, and it has no test. The fix stays, since true periods are longer still, and the old wait was up to ten minutes.
