# A relay escaped a sanction when some votes missed its upload

Two models that tested the authorities on real processes found it, each by itself.

Seven operators named a range in `bad_exits`, and three of them were cut off while an exit there uploaded. All nine votes were merged, and the list had a good exit for one period.
A vote judges only the uploads that it names. Six votes gave `Running`, and the four of those that gave `BadExit` were no majority of nine.

In merge version 4, a key at a new place lacks `Running` if the votes that missed it, with those for a sanction, are a majority. All judge it for the next document.
Imposing the sanction was ruled out, since it takes five to lift, and two liars with three late votes would then mark any newcomer. They could already keep it from `Running`.
The cost is a document's wait for a relay that a minority names, if other votes miss it.

A relay that stays at its place is judged by its listed entry, so one that adds a family which is named gets that sanction a document later. It gains nothing, since it was in use without.

Five operators can't be enough in every round. With three of them down a round has two of their votes, and those look the same as two liars'. A sanction stays once any round imposes it.

The test is `a_relay_that_five_name_is_never_in_good_use_whichever_votes_miss_its_upload`. A review had suspected that a listed exit could escape five operators by moving just at one's cut.
`five_operators_mark_an_exit_that_moves_in_each_period_and_keeps_that_from_one_of_them` shows that it can't.
