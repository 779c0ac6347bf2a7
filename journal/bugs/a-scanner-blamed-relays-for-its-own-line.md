# A scanner blamed relays for its own line

A model that read release 0.6 found the first case, and the fix turned up the others.

**How it showed.** A scanner without IPv6 gave the weight 1 to relays that have only IPv6. A slow line lowered every weight, and the last trials of an outage counted as failures.

**Cause.** A witness could pass by another family of address, at any speed, or after the outage had ended. A result that wasn't a failure had no witness.

**Fix.** Witnesses are tried at the accused's kind of address, and also for a result under half of the figure. A failure that began during a known fault is tried again.

**Test.** `a_relay_with_only_ipv6_fails_only_where_ipv6_works`, `a_slow_line_costs_no_weight_and_a_slow_relay_loses_its_own` and `the_last_failure_of_an_outage_is_no_relays_own`.

**Cost.** Up to three more runs of the hook for each such result. If all fast relays really lose half at once, their weights follow three days late.
