# A line that formed after the offer was forgotten

**Found by** `a_long_line_at_the_only_guard_with_the_list_is_waited_out`, which failed in 1 of 300 runs. The list came 50 s late, in virtual time.

**Cause.** A poll remembers the lines that it has left, by the offers that told of them. If the late list came between an idle guard's offer and the join, only the answer to the join told of the line, and the next poll left it again.

**Fix.** That answer counts too. It costs nothing.

**Test.** `a_line_that_forms_after_the_offer_is_waited_out`, which took 187 s before, for a limit of 35.
