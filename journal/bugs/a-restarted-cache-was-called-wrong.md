# A cache that had just restarted was called wrong

Release 0.6 listed this with no cause. A model that reviewed its source proposed one.

**How it showed.** In `scenarios/overloaded-caches.toml`, about one client in 16,000 refused an honest cache's reply as wrong.

**Cause.** A cache that has just started lacks some deltas, and answers a question for a range of one with the snapshot's outline. A stream took that for a lack, and a datagram for an offence.

To confirm it, we ran the scenario once with a build that logged each such answer, and each fault that counts as wrong. Two outlines came in 64,000 refreshes. All 1,415 faults were of the cache that the scenario corrupts. That run had four cores, so its waits count for nothing.

**Fix.** `Answer::to_range_of` reads every answer to a question for a range, whatever carried it. One that describes another update is a lack.

**Test.** `a_server_that_has_lost_a_deltas_base_is_not_called_wrong_whatever_carries_its_answer`.

**Cost.** A liar who describes another update is dropped from that download as before, but isn't named for it.
