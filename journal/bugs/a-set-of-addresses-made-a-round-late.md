# A set of addresses made a tight round late

**Found by** CI. `a_change_of_megabytes_that_one_connected_authority_holds_is_served_by_all_on_time` failed in the same way on every run after the merge began to [note tenants](a-relay-was-sanctioned-with-the-next-tenant.md).

**Cause.** Each merge gathered the new addresses of all uploads, though no entry had a hit that could use them. The simulator charges for allocated bytes, so the round took another course. It decided after 9,451 ms in place of 9,373, and five authorities missed the deadline.

**Fix.** The addresses are gathered only if the parent or a vote has a hit. The lists are the same, and the unchanged test passes.

**What it shows.** That round ends with a second to spare, and so little work tips it. The same attack on a list that has a hit may well be late, which wasn't run. It belongs with the known issue of a change of megabytes that one authority holds.
