# A first family held up a new onion key

A model that tested the operators' tools suspected it from the code, and a test showed it.

An onion key that went ahead of other changes took a new family with it. That lengthens the entry, so a full range refused it too. A first family now waits with the rest. A changed one still goes along,
since it takes no more room, and the agent lacks the old family's consent.

The test is `an_onion_key_goes_alone_when_the_first_document_comes_during_the_wait`.

## A changed family

A model that tested the agent later reckoned that a changed or dropped family puts a week's second key two bytes past the allowance, so that it too waited for its range's budget. A key that goes alone now keeps
the old family, with the consent from the last acknowledged descriptor. An agent that has lost that descriptor still sends the new family. The test is `an_onion_key_that_goes_alone_keeps_the_family_that_has_a_receipt`.
