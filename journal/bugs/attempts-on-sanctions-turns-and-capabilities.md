# Four attempts on sanctions, budgets and rare capabilities

Models that reviewed the project's records listed these limits, and they had only been argued. Each change below was built, and run against the tests of its part. None is kept.

| Limit | Change | Its own test | What it broke |
|---|---|---|---|
| A relay moves while operators agree | The merge records a hit on three votes, before any sanction | Passes | A relay that left a range before a majority named it is sanctioned with the next tenant. The test that takes a pattern out fails too. And a relay could still move at the first or second vote |
| A rare capability is claimed | A client refuses a path unless capable exits have a tenth of the weight | Passes | The first honest relay with a capability gets no path, though the manual says that it does |
| A neighbour has a whole /48 | A range has 65,536 turns | Passes | No test. But the newcomer's turn comes after all of the neighbour's, so it waits as if it had none, and a range can take 256 times the memory |
| A lost disk forgets what was spent | A start begins each listed narrow range with an empty budget | Fails in its set-up | 20 of 63 other tests, since honest newcomers are refused. This trial did so at every start, and a finer one would do so only after a lost disk |

[Promises](../design/proofs-of-the-limits.md#what-no-rule-can-prevent) says why no other rule does better. `a_relay_draws_no_more_paths_by_claiming_a_rare_capability` is new, and is expected to fail.
