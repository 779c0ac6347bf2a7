# Attempts on three limits of a server

Models had found these, and [only argued](waits-of-downloads-that-stay.md) about them. Each attempt was the simplest change that ends the fault. None was kept.

| Fault | Attempt | Result |
|---|---|---|
| [A flood from over 64 ranges](../speed/connections-starved-the-line.md) passes for a crowd | Remember 4,096 ranges | A crowd then passes for a flood. Of 45,000 simulated clients on seed 1, 39,145 gave up in place of 20,735 at `cpu = 0.06`, and 25,053 in place of 16,263 at 0.1 |
| Pulls gain by claiming slow lines | No head starts | The lie gains nothing, and the test for honest slow lines fails. [They would wait longer](../speed/a-head-start-needs-a-line.md) in every herd, with no liar. Holding a pull to its rate is still untried |
| A reader whose window stays shut for 10 s is cut off | No `TCP_USER_TIMEOUT` | That reader is served, and no other test of the server's API fails. But by reading, a peer that never reads then keeps its connection and reply for ten minutes, and not 10 s. I didn't measure what that costs |

## Tests for what had none

Each is expected to fail, and I tried no fix but for the first.

| Test | Shows |
|---|---|
| `a_flood_from_a_hundred_ranges_is_told_from_a_crowd` | Only how the flood is classed, not the delay |
| `nobody_gives_up_in_a_lasting_overload` | 7 of 45,000 give up on seed 1. Seeds 2, 3 and 5501 give 1,277, 337 and 2,718 |
| `a_late_list_spreads_in_two_seconds_though_polls_keep_caches_busy` | It takes 6.8 s from the first hundredth of clients to the last, in simulation |
| `a_cache_that_serves_only_an_authoritys_address_fails_its_test_download` | [It passes](a-cache-that-serves-only-its-testers.md) |
| `a_client_of_whole_lists_asks_like_any_other_once_relays_prove_their_keys` | The requests differ. What a browser adds has no test |
