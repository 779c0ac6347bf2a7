# Two tests that drew lots

Found by the models that ran the project's checks. The fixes and the runs below come from a8558542.

Both failed in one run of all the checks, and neither was the product's fault.

**A new last entry.** `test_release_0_4_votes_before_the_new_lines_and_follows_them_after` added relays with random keys until one sorted last. That takes over `n` tries with a chance of about `2/n`.
The failed run needed 504 relays and 38 periods. By then the relay whose capabilities it looks for had rightly been dropped, as it answers no probes. The test now makes a key that sorts last. Its assertions are the same.

**A restart that never came.** `the_quick_scenario_keeps_every_promise_through_its_faults` restarts an authority at its commit, and the report had no such fault. The run's records weren't kept, so the cause is reasoned:
an authority that hears six commits before it makes its own never makes one. A fault now comes at the next step that the authority does take. The scenario and the test are unchanged, and
`a_fault_at_a_skipped_step_comes_at_the_next` tests the rule.
