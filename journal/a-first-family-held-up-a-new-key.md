# A first family held up a new onion key

A model that tested the operators' tools suspected it from the code, and a test showed it.

An onion key that went ahead of other changes took a new family with it. That lengthens the entry, so a full range refused it too. A first family now waits with the rest. A changed one still goes along,
since it takes no more room, and the agent lacks the old family's consent.

The test is `an_onion_key_goes_alone_when_the_first_document_comes_during_the_wait`.
