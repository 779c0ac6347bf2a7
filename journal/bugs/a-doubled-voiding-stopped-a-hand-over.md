# A doubled voiding stopped a hand-over

A model that tested release 0.6 found this.

**How it showed.** Four operators ran `network void` on the file that had the voiding. `status` saw no difference, and a hand-over never took effect.

**Cause.** The command appended the range again. `status` compared sets, while authorities sign the list.

**Fix.** The command refuses periods that are all void already, and `status` compares the lists.

**Test.** `periods_are_voided_once_and_a_rival_chain_with_the_list_that_is_signed_in_the_last`.
