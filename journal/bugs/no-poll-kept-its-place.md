# No poll kept its place in a long line

A model found by reading that a client never got a late list from a guard with a line of 10 s, if its other guards lacked the list. A line that others contradict may be a lie, so each poll left it after 4 s, and the next joined at the back.

**Fix.** A running client remembers the lines that it has left. Its next poll that asks no witness stays in them, at guards and at witnesses alike, and polls the other guards meanwhile. If that fails, the same happens again.

**Cost.** A false line of 30 s keeps every second poll for about 38 s, in which no call is heard and no other witness is asked. The list then comes by the polls.

**What failed.** Staying once for each list would let one lost reply end it. Asking a left witness before the guards stopped the polls, and a test showed 12.6 s for 4. Forgetting the lines at the top of a period made a client wait until the list had expired.

**Tests.** `a_long_line_at_the_only_guard_with_the_list_is_waited_out`, `a_long_line_at_the_only_fallback_is_waited_out_if_no_guard_has_the_list` and `a_false_line_at_a_guard_keeps_no_client_from_the_others`.
The first replaces a test that ran fifteen polls with no memory between them, and asked that any one succeed. It runs a whole client forty times, and asks that each does.

## Does any client go without?

`late-list-catching-up` ran once at each size, on seed 1. The runs on real sockets had 500 relays, and two cores for everything.

| Clients in each period | Without a list | The next list was served by all, after its cut |
|---|---|---|
| 2,500, on real sockets | 0 | 0.28 s |
| 5,000, on real sockets | 0 | 0.24 s |
| 10,000, on real sockets | All, but the run is void: the lab's link was 26 s late | 2.8 s |
| 20,000, simulated | 0 | |

## Lagging guards and silent fallbacks

I let polls go to the authorities beside a crowd. `a_poll_beside_a_crowd_finds_the_list_that_only_the_authorities_can_give` then got its list, and two tests of sparing the authorities failed.
In `late-list-on-slow-caches`, simulated and without waiting out lines, 99% had the list after 4.0 s in place of 5.6. But the authorities' link dropped 24 MB in place of none, and the next round needs that link. So it wasn't kept, and that test is still expected to fail.
