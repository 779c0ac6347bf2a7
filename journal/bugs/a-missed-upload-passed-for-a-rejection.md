# A new relay that some votes missed passed for a rejected one

A model that tested on real processes found it.

An upload that fell between two authorities' votes was listed on a minority's word, with no flags. A missing `Valid` is a sanction, so it took five votes to give, and
[newcomers with no `reject` key abstain on lifting one](a-newcomer-lifted-every-sanction.md). After two hand-overs with three founders down, or after five, the relay lacked `Valid` until it was dropped. Its agent said that most authorities rejected it.

In merge version 4, a new entry now gets `Valid` if the votes for it, with those that haven't heard of it, are a majority. If it needed the latter, it lacks `Running` in that document, so no client uses it before all have judged it.
A new relay that half of the votes reject lacks `Valid` as before, and newcomers still don't lift that.

Having the newcomer's judge tell the two cases apart was ruled out. No document says why `Valid` is missing, a change of role resets an entry's age, and what a judge remembers is lost at a restart.

The cost is that such a relay is rejected in its second document as any listed relay is, by a majority of the merged votes, where before it needed five votes in its favour. Merge version 3 is unchanged, and keeps the fault.
A relay that loses `Valid` to a crowded address still needs five votes from authorities that don't abstain.

`explain` put every flag but `Running` that differed from the votes down to a crowded address. It now names this rule, and that an upload's `Exit` follows from its policy, as `flags_that_the_merge_gives_without_a_majority_are_not_said_to_be_taken_away` checks.

The tests are `votes_that_miss_a_new_relay_impose_no_sanction_for_newcomers_to_leave_alone`, `newcomers_give_no_use_to_a_new_relay_that_half_of_the_votes_reject` and
`a_new_relay_that_half_of_the_votes_miss_lacks_valid_only_in_version_3`.
