# Each stalled reply made an archive wait longer for the next

**Found by** a tester, a model, on the unchanged programs. Release 0.5 didn't have it.

**How it showed.** Replies stalled for 175 s, with periods of 7 s. Four of four archives then lost the votes of 22 or 23 periods, which the authorities still had when the link was mended.

**Cause.** [An earlier fix](nine-sources-sent-the-same-votes.md) lengthened a reply's time limit by what the last one took, and counted a stall as that. The limits went from 120 s to 360 s and 840 s, and all nine sources sat on dead replies.

**Fix.** A reply is given up after 120 s without a byte. An unfinished download counts only until its last bytes. A sender that has been silent for a period holds up nobody, and a source's own slow downloads hold it back for 24 periods at most.

**Test.** `a_reply_that_stalls_is_given_up_whatever_time_it_has_earned`, `a_stall_is_no_sign_of_a_slow_link` and `two_liars_and_three_cut_off_leave_half_the_time_however_long_downloads_took`.
