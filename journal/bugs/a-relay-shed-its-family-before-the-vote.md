# A relay shed its family before the first vote on it

On real processes, all nine added a family key to `reject` early in a period. Two seconds later a throwaway member's upload was refused, which told its operator. Another member restarted without `--family-key` before the cut,
and was still a `Valid` guard 30 documents later. One that did so after the next document [stayed rejected](a-sanction-sticks-to-what-it-hit.md).

Votes judged only the upload that waited, unless a sanction was already in force. So none was imposed, and no hit was recorded.

| Option | Verdict |
|---|---|
| Refuse any upload of a relay whose listed entry is named | Four operators can't impose a sanction, but could then tie a relay to its address. Reasoned |
| Record hits before there is a sanction | Two liars and one operator could grow the annex, and nothing would say when to forget. Reasoned |
| Take the upload, and vote on the listed entry too | Chosen. It is an opinion, so the merge is unchanged |

The cost is that an honest relay which leaves a range in the very period in which five name it needs `pardoned`. Nothing tells it from the other kind.
`a_relay_that_left_a_range_before_a_majority_named_it_is_free` demanded that such a relay go free, which was the fault. Its move is now listed one document before the fifth names the range.

`a_relay_that_sheds_what_names_it_before_the_first_vote_on_that_is_hit_all_the_same` failed before the change.

## What remains

If operators take several periods to reach a majority, a relay that watches can still move first. The manual says to act within one period, or to name ids too.

The same run showed a bad exit, hit by its family, lose `Valid` when its former address was rejected for a new tenant. A hit could record only the part that was named. But operators could then no longer replace a hasty range by the
family behind it without freeing those that had left both. That error is the worse one, and `pardoned` mends the other. `a_range_can_be_replaced_by_the_family_that_a_relay_had_when_it_was_hit` keeps the choice.
