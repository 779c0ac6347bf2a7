# A farewell gave up though authorities asked for a higher revision

Found by one failure of `a_relay_may_leave_again_after_a_return_that_found_no_quorum` on a loaded machine.

Four authorities had missed a relay's return, and refused its second farewell for want of a probe. Three others said that its revision was taken. The agent took four refusals as final, and `--leave` failed without trying the next revision.
By reading, it takes an order of authorities in which those four come first, and that order differs from network to network.

Refusals are no longer final while more authorities than can lie ask for a higher revision. The test is `refusals_are_not_final_while_an_honest_authority_asks_for_a_higher_revision`.

The same test failed again later, for a model that was changing the agent. With those four first, the agent waits 2 s for each, which at a period of 2 s is four documents. The entry could then pass its
[8 documents](leaving-after-a-failed-return.md#cost), after which a farewell is rightly refused. The relay stayed listed as leaving. A script that forced that order showed the same with the build before the change.
The test now always takes that order, at a period of 4 s. The command had also said that no authority answered, though seven had. It now says that none has given a receipt.
