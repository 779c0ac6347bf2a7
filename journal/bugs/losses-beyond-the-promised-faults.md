# Losses that need more faults than the promises allow

A model listed these from the manual, and another checked each argument. A third then built a cure for each, and ran the tests in virtual time. None was kept.

| Loss | The cure that was built | What came of it |
|---|---|---|
| A snapshot beside two liars makes an upload late. With two thieves it undoes a final document | Every start without a journal counts as lost | It cured both. But a plain reboot among the last six then had to wait for a seventh, which promise 2 forbids: `one_reboot_among_the_last_six_costs_no_period` failed. [Every cure does that](../design/proofs-of-the-limits.md#a-snapshot-beside-two-liars) |
| An agent takes a receipt from two liars and four revoked keys | Testimony that the origin passes on doesn't count | It cured the test. An agent that reaches fewer than six authorities then got no receipt at all, and `one_authority_is_enough_whatever_list_the_agent_holds` failed. Thieves on the agent's path would deceive it as before |
| Four founders lose both folders | A young network's receipt needs eight holders | Seven founders then gave no receipt, so two silent liars would stop all of them. By counting, five new hosts would still break one |
| A voiding of more than 168 documents | The reserve keeps an upload for as long as the list shows it | It saved a retirement, but not a new relay's upload. It also doesn't bring back the last true document, which no authority's archive has by then |
| Three revoked keys and two liars make a cut-off authority confirm a hand-over | It follows only a hand-over that its document names | It cured the test. But the search of fixed seeds in `periods` then found a late list, and 50 other tests failed, most because their set-up uses the old rule |
| The same | It follows none that it knows to be replaced | It cured the test, and that search passed. It leaves out one that missed the replacement too. By reasoning, one whose replacement came too late would make a list late in the same way, with no liar. The harm that it prevents is only that one authority sits out |
| A late upload's accepting keys are gone, and so are the disks of all its holders | Holders hand the relay's signature on, and a well-signed upload is no hearsay | It cured the test. But liars with expired keys could then have their own uploads owed for ever, in the name of any origin, and 8 MiB of those shut that origin out. `a_false_certificate_that_it_recovers_is_not_owed_though_its_descriptor_is_well_signed` shows the first step |
| No receipts after seven lists that each follow a gap | Peers accept a batch at the highest safe height, however far below their own | The origin then got receipts from scripted peers. Real stampers [allow only three more lists](no-receipts-after-four-gaps.md#why-a-limit-remains), and peers of release 0.5 would free such a batch's budget too early. That moves the limit, and doesn't end it |

The README's known issues name a test for each. If all of an upload's honest holders lose their disks at once, no copy is left, and there is nothing to try. `a_receipt_that_no_disk_outlives_is_excused_and_counted_as_broken` counts that case.
