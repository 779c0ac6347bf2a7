# Four heirs waited for each other

A tester, a model, suspected this from reading. A model then showed it in virtual time, and another tester on real processes. No release has it.

An authority that has lost its disk fetches a large lot of [acceptances](lost-disks-forgot-acceptances.md) after its catch-up, from any six peers. It gave none itself meanwhile.
So four that were lost before any had its lot found only five givers. Nobody lied, all nine were up, and no new revision got a receipt, which by the code lasts 16 documents.

An heir now answers with what it has, and says that this isn't all. It counts towards no six, but all eight answers end the wait, as they do in a catch-up.
The test is `four_that_await_each_others_acceptances_go_on_once_all_have_answered`. The cost is that of four disks lost at once: two liars may hold a certificate that no honest authority remembers.

The tester had named two heirs. Those wait only beside two silent peers, and must: the four may be all the honest acceptors.

It also suspected that a relay's retry gets 409 after a loss. `an_upload_that_found_no_quorum_gets_its_receipt_after_its_acceptors_lost_their_disks` passed before any change. Only a twin or a higher revision that the relay signed has that effect.
