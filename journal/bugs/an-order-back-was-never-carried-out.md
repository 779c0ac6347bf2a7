# An order back to merge version 4 was never carried out

A model that tested the unchanged programs found it. Six authorities were left, one of them of release 0.4, and ordered version 4. No list came, since the others' votes had fields that 0.4 can't read.

A vote that orders a version below 5 now leaves those fields out, and the six publish. No earlier merge uses them. Each upgraded one of the six must have the order installed.
The test is `a_vote_that_orders_a_move_back_has_nothing_that_release_0_4_can_not_read`.
