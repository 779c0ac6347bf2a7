# No poll kept its place in a long line

A model found by reading that a client never got a late list from a guard with a line of 10 s, if its other guards lacked the list. A line that others contradict may be a lie, so each poll left it after 4 s, and the next joined at the back.

**Fix.** A running client remembers the lines that it has left. Its next poll that asks no witness stays in them, at guards and at witnesses alike, and polls the other guards meanwhile. If that fails, the same happens again.

**Cost.** A false line of 30 s keeps every second poll for about 38 s, in which no call is heard and no other witness is asked. The list then comes by the polls.

**What failed.** Staying once for each list would let one lost reply end it. Asking a left witness before the guards stopped the polls, and a test showed 12.6 s for 4. Forgetting the lines at the top of a period made a client wait until the list had expired.

**Tests.** `a_long_line_at_the_only_guard_with_the_list_is_waited_out`, `a_long_line_at_the_only_fallback_is_waited_out_if_no_guard_has_the_list` and `a_false_line_at_a_guard_keeps_no_client_from_the_others`.
The first replaces a test that ran fifteen polls with no memory between them, and asked that any one succeed. It runs a whole client forty times, and asks that each does.
