# Last attempts at seven slow downloads

Each rule was built behind a switch, and tried by itself. All figures are **simulated or in virtual time.** None of the rules was kept, and [the patch](last-attempts-at-slow-downloads.patch) has them.

## A stalling proxy with a deep buffer

This is the load of `a_list_comes_once_through_a_proxy_with_a_deep_buffer_that_slows_down`, on seeds 1 and 8901.

| Rule | Times that the list was sent | The slowest client |
|---|---|---|
| Now | 1.73, 1.70 | 43, 39 s |
| No second request for a block until its stream is 3 s late | 1.72, 1.71 | 43, 38 s |
| Any stream may pause for 3 s | 1.50, 1.56 | 38, 39 s |
| On a thin link that has shown no burst, a stream that loses its seat keeps all its blocks | **1.15, 1.14** | **24, 24 s** |

So the waste comes from taking back blocks that are already in the buffer. The last rule changed no figure of `default`, `grown` and `most-caches-hostile` on seed 8901, of `throttled-phones` on 8901 and 8902, or of a policed line.
It is the one to go on with. But it undoes a rule that keeps streams on a thin line from starving each other, and simulated streams [have misled before](../bugs/three-slow-authorities-ended-the-search.md). It wasn't tried on sockets, so it stayed out.

## Four liars that promise a minute

If a promise of over 12 s lets the search go on to twelve servers, `four_fallbacks_that_claim_a_minutes_line_hold_a_cold_client_for_under_half_a_minute` passes, where it now takes 72 s. The three loads above kept their waits to within 1%, and their most servers.
But a true line of that length looks the same, so in every long overload more witnesses would see each client. No gain in time may cost that. The rule does nothing against liars that trickle.

## Lagging witnesses in a large network

There are 50 caches for each fallback, and all guards and three of four fallbacks lag. Sixty clients wake at the top.

| After the top | Still stale after 30 s | Until the eighth witness is asked |
|---|---|---|
| Witnesses take turns, as now | 35 | 175 s |
| Turns of half the length | 20 | 88 s |
| No turns | 0 | 9 s |

A late list looks the same to each client, and a turn is what the witnesses need to answer all. So these ask them two and about twenty times as fast as they can answer, which [sent a crowd to the authorities](witnesses-take-turns.md#results). That load wasn't run again.

## Flows that are cut at 16 kB

These are the median and the slowest of 12 new clients, with a round trip of 200 ms. The aim is 4 s on the faster line.

| Rule | 1,000 kB/s | 200 kB/s |
|---|---|---|
| Now | 5.6, 6.0 s | 6.5, 7.1 s |
| Ten short flows at once, and not five | 5.3, 5.9 | 6.5, 6.8 |
| Each asks for seven eighths of the cut, and not three quarters | 4.5, 6.0 | 6.6, 6.6 |
| All ask before a cut is likely | 6.0, 6.1 | 8.6, 11.3 |
| A silence counts after half the time | 5.3, 6.0 | 6.5, 7.1 |
| All four | 4.7, 5.2 | 7.4, 11.2 |

## Bad links against a plain request

On the 42 links of `links scenarios/herd/bad-links.toml --simulate --repeats 1 --draw 30`, 9 first downloads took over 1.15 times a plain request, and at worst 3.2 times. So did 5 of 43 deltas, at worst 3.5 times.
Neither the proxy's last rule nor seven eighths changed those counts, and seven eighths took the worst to 3.6.

## Hostile mixes 17, 19 and 32

All three kill or restart their busiest caches, so I guessed that the wait for a dead guard was the cause. These are the warm p99 with `--shrink 16`.

| Mix | As drawn | Without that fault |
|---|---|---|
| 17 | 5.4 s | 5.3 s |
| 19 | 5.6 s | 4.9 s |
| 32 | 3.2 s | 2.2 s |

The guess holds for a third of mix 32, where [the wait protects privacy](../bugs/a-clients-own-link-was-blamed-on-servers.md), and not for mix 17. No rule was found to try.

## Wakings that bring two fifths

| In a resumed download on streams | `wakings_that_bring_two_fifths_of_it_add_up_on_a_long_path` |
|---|---|
| No trial for 12 s before the next quarter is whole | Still fails, and another test's waste rose over its limit, to 1.52 |
| No block beyond that quarter is dealt before all of it is | Still fails |
| Both | Still fails |
| The proxy's last rule | Still fails |
