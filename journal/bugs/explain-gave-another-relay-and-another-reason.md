# `explain` gave another relay, and another reason

**Found by** a model that tested the unchanged programs.

**How it showed.** Asked about 127.9.1.1, it answered for 127.9.1.15. It said that a rejected relay was dropped "without Running", though that lacked `Valid`.

**Cause.** It took a lone partial match. It had one sentence for every dropped relay.

**Fix.** Only a whole match counts, in the list or its parent, and partial ones are offered in the refusal. The reason follows from the relay's last entry.

**Test.** `a_relay_that_matches_only_in_part_is_not_taken_for_the_one_named` and `a_rejected_relay_is_said_to_be_dropped_for_lacking_valid`.
