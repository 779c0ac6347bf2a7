# `handover approve` refused honest drafts

**Found by** a model that tested the operator's tools on real processes. It refused in two cases.

- Drafter and approver held network files with different addresses for the outgoing authority. The draft's comments name that authority with the drafter's addresses, and `approve`
  compared the whole line with its own. It now compares the name and the key, which are all that the line could lie about to any effect.
- The identity key was on a read-only medium, and the record of the approval couldn't be written beside it. That is now a warning, as in `keys rotate`.

**Tests.** `a_draft_is_approved_though_the_drafters_file_has_another_address_for_the_outgoing_authority`, and `an_identity_key_approves_though_nothing_can_be_written_beside_it`.

**Cost.** Without the record, `approve` can't notice that a later draft is outranked by an earlier one. `handover install` still does.
