# A withdrawn hand-over hid the only copy of the log

**Found by** a model that tested the unchanged programs.

**How it showed.** Eight authorities that had lost the log never asked the ninth, whose seat had a hand-over that was years away.

**Cause.** They asked the committee as it would be after the hand-over.

**Fix.** They ask all those that they keep links to.

**Test.** `a_member_whose_seat_is_to_be_handed_over_is_still_asked`.
