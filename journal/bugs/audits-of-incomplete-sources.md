# Audits misjudged what an incomplete source gave them

**Found by** a tester, a model, on the unchanged programs, and a model that read the code.

**How it showed.** `audit chain` failed at an archive's hole, and passed when it was repeated from what it had saved. `audit receipt` called a receipt too old because of a later hole, and called good stamps bad if its source was from before a hand-over. With an old network file, `audit log` called a void list passed over.

**Cause.** A saved folder didn't say where the archive had pointed. The walk to the promised list ended at the first hole. An unknown committee counted as a bad stamp. Only the network file was asked what is void.

**Fix.** `AUDIT.archived` keeps the pointers, and `PERIOD.twin` a twin. The walk crosses holes, and believes a list behind one only if it is final or the ancestor of a final one. The other two say that they can't judge, and why.

**Test.** `a_finding_in_an_archive_is_repeated_from_what_was_saved`, `behind_a_hole_only_a_final_list_honours_a_receipt`, `a_source_from_before_a_hand_over_does_not_call_the_new_committees_stamps_bad` and `a_void_list_is_not_called_passed_over_under_an_old_network_file`.

**Cost.** A receipt whose list is the last before a hole can't be judged.
