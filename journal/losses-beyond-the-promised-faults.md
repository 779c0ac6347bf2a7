# Losses that need more faults than the promises allow

A model listed these from the manual, and another checked each argument. No cure was built for any of them.

| Loss | What the argument shows | Test, expected to fail |
|---|---|---|
| A snapshot beside two liars makes an upload late | [A trade](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why), and a complete one: the six voters see the same as after a plain reboot with three down. Any cure stops the list there. The holders have the upload listed later | `a_whole_disk_restore_of_the_same_period_beside_two_liars_breaks_no_receipt` |
| The same with two thieves undoes a final document | The same trade. The run also gives one period two documents. With a loss that is noticed, it gives neither | `two_thieves_beside_a_snapshot_undo_no_final_document` |
| Three revoked keys and two liars make a cut-off authority confirm a hand-over | Nothing tells it that those keys are revoked. Nobody follows it. It could wait for a document that names the hand-over, which wasn't tried | `three_revoked_keys_beside_two_liars_mislead_nobody_who_was_cut_off` |
| An agent takes a receipt from two liars and four revoked keys | Sound where the thieves are all that it can reach. Otherwise a trade: it could always ask six authorities itself | None |
| Four founders lose both folders | A trade. They see the same as if the other three had never started. Waiting for an eighth holder would let two liars stop all receipts | `four_founders_on_new_hosts_break_no_receipt` |
| A voiding of more than 168 documents | A bound on space, and no proof. Keeping each listed key's last upload for good would narrow it | `receipts_outlast_the_voiding_of_more_than_168_documents` |
| All honest holders lose their disks at once | A proof: no copy is left | `a_receipt_that_no_disk_outlives_is_excused_and_counted_as_broken` passes, and counts it |

[Receipts after seven gaps](no-receipts-after-four-gaps.md#why-a-limit-remains) were checked too. Renewal would now list an upload whose certificate a rival's revocation voids, but late, which breaks its receipt. So the refusal stays.
