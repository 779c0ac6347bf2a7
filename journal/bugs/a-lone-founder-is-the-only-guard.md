# A relay that comes long before all others is the only guard (no fix)

Overtaken by [the founding waits for twenty ranges](the-founding-waits-for-twenty-ranges.md).

A model that reviewed the project's records found it.

Take two networks. In one, a stranger's relay comes first and honest ones a day later. In the other, an honest relay comes first and a stranger's crowd a day later. Keys and addresses are free, so the two have the same
documents and the same probes, and any rule treats them alike. If the later ones are guards at once, the stranger has the second network, which is [the fault that was fixed](the-founding-opened-again.md).
If the first is, the stranger has the first. If neither is, no new network has a guard for 192 documents.

Asking for some number of founders, or of ranges, only sets how many relays the stranger starts. It would also turn a forgotten test relay into a network with no guard.

Only operators know which network they have. Five of them raise `founding-documents`, which takes effect for those who have come already, and they can reject the first relay.
`a_longer_founding_takes_in_those_who_came_late_and_unsetting_it_leaves_them_founders` plays that. `a_relay_that_comes_four_documents_before_all_others_is_not_the_only_guard` stays as an expected failure.
