# Witnesses see slow or far clients, though nothing fails

**Found by** a model that reviewed the project's records, in [two](../speed/a-flight-is-not-one-packet.md#what-is-left) [entries](a-very-far-client-was-seen-by-witnesses.md#what-is-left).

**How it shows.** I simulated 576 downloads among honest servers: round trips of 0.2 to 3.6 s, 100 kbit/s or no limit, deltas of 2 and 130 kB, queues of up to 4 s, and datagrams blocked or not. Of those, 432 began 4, 10 or 20 s before the top.
A client 2.5 s away that begins 4 s before the top asks all eight fallbacks. One at 100 kbit/s, whose guards have lines of 2 s, asks five for the long delta.

**Cause.** Until the last byte has come, a slow path looks like guards that hold the list back.

**What was tried.** None was kept, since each lets bad guards make a client late, and a late client uses another list than the rest.

| Rule | Seen by a witness: of 432 before the top | Of 144 others | Tests that then fail |
|---|---|---|---|
| Today's | 251 | 28 | |
| The last call spares witnesses while the link is full and two guards agree | 233 | 28 | `one_honest_fallback_of_eight_brings_the_list_by_its_top_whatever_the_others_do` |
| It spares them until a source has failed, refused or denied | 158 | 28 | That, and two more of `following` |
| No witness is asked about a queue if two guards agree | 248 | 17 | `whatever_all_listed_caches_do_an_honest_fallback_is_reached_within_seconds`, and three more |

With periods of an hour, a running client begins at least four minutes before the top, unless the list is late.

**Tests.** `no_witness_sees_a_far_client_shortly_before_the_top` and `no_witness_sees_a_slow_client_whose_guards_have_short_lines` are expected to fail.

## Since then

Both pass since [the questions were rewritten](../design/a-question-is-a-place-in-a-line.md). A guard that is late brings the last call forward only once some server has been heard, and lines at all guards are heard before any witness.
What remains is in the manual: a client that has heard nothing 0.66 s before the top asks its fallbacks, and so does one whose update will miss the top.
