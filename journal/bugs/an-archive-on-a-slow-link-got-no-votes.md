# An archive on a slow link never got large votes

**Found by** a tester, a model, on the unchanged programs.

**How it showed.** At 2 Mbit/s it lost the first votes of 8,000 relays, 5.8 MB, which release 0.5 fetched.

**Cause.** [An earlier fix](an-archive-asked-too-late-for-votes.md) let all sources join after a quarter of a tick. Nine downloads divided the link, and all met the fixed limit of 120 s.

**Fix.** A head start lasts while bytes come, for at most a quarter of the item's remaining time, so a liar that trickles can't use that up. A reply earns time as it comes. A download ends when another has won.

**Test.** `a_reply_on_a_slow_link_is_waited_for_and_a_trickle_is_not` and `a_head_start_lasts_while_bytes_come_and_for_a_quarter_of_the_time_left_at_most`. The tester's script passes.

**Cost.** A liar that is asked first can delay a period's votes by up to twelve periods, or about an hour if that is less.

## What a tester then found

The fix is partial. At 2 Mbit/s and periods of 10 s, three of five archives still ran seven to nine large downloads at once. One had no votes after 240 s, where release 0.5 had all after about 90 s. No lasting loss was shown. The head start probably lapses on a full link. [Another rule](nine-sources-sent-the-same-votes.md) has replaced it, and its test.
