# An opinion on one revision was applied to another

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

One liar's vote named a later revision than the honest had judged. Caches became new relays of weight 25,000, and a stranger's IPv6 address was listed in 20 of 20 documents.

## Cause

The merge matched revisions by key and address, and not by role. The judge asked about the upload's second address, and the merge counted the answer for the parent's. The same held for the exit policy.

## Fix

Revisions match by role too, and an upload's `Exit` follows from its own policy. Those two take [merge version 4](merge-version-4.md). The judge asks about the parent's second address, and holds a relay to its range's share of the exits if either its listed or its new policy allows a port. For a relay that begins to exit, a vote that names no such policy counts as weight 0, unless its weight is measured.

## Test

`a_new_relay_does_not_get_the_capacity_that_was_voted_for_its_key_as_a_cache`, `a_cache_does_not_get_the_weight_that_was_voted_for_its_key_as_a_relay`, `a_second_address_that_never_answered_is_never_listed` and `exits_that_show_the_voters_another_policy_keep_their_flag_and_their_ranges_share`. `a_relay_that_tells_few_that_it_now_exits_has_no_weight_until_all_have_judged_that` shows the last rule, whose cost is a document without weight for an unmeasured relay that becomes an exit just at the cut.
