# A mirror held up deltas and annexes

**Found by** models that read release 0.6. Each test failed first.

| How it showed | Fix | Test |
|---|---|---|
| Where each connection is cut after 5 kB, a client never got a mirror's deltas or annex | They resume within the visit, as a snapshot does | `a_path_that_breaks_each_connection_only_slows_deltas_and_an_annex` |
| A mirror that trickled the annex held the next source back for up to ten minutes | The next joins after 30 s, or 2 minutes after the servers, and each wait doubles | `a_mirror_that_trickles_the_annex_is_joined_by_the_next` |
| With key proofs, a client of whole lists fetched the map at each start, before it resumed its list | It asks that mirror for the list at once | `the_map_that_comes_first_does_not_displace_the_start_of_a_whole_list` |

**Cost.** On a link that takes over 30 s for the annex, one more source sees the client.

## What stays

Deltas don't resume at a later waking. Their file changes with each period, so little would be left to resume, and a kept start would be one more mark.

A mirror has no deltas beyond 96 periods, nor for a map beyond 24, because they save nothing there. [As measured](../design/mirrors.md), a map's deltas for 48 periods took 70 kB and 456 ms, and its snapshot 74 kB and 65 ms. A list's for 96 periods took 220 kB against 500, so the next bucket would take about as much as the snapshot. One delta from the period held is far shorter, but asking for it tells the mirror that period.
