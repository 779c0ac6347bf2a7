# One source kept a client from a mirror that had the list

**Found by** a tester, a model, in six forms. In each but the last, the other servers refused connections.

| One source | Cause | Fix |
|---|---|---|
| Hinted at its own ports, or had itself asked again and again | Denials were counted as faults, and not as servers | The roster's count is used, which has each server of the client's own choice once |
| Was its own second source for a stale list, once a mirror had been tried | Addresses were counted, hinted ones too | Beside mirrors, all servers count as one |
| Sent a delta from another list | A mere claim of another base counted as getting through | Only the authorities' confirmation does |
| Gave only the next list | That settled the race, and ended the search for the list in use | Both go on until enough servers deny that list |
| Was outdated, beside a mirror that took 2.5 s | A poll dropped whoever was still being asked after 2 s, so every second list was missed | A mirror has 10 s. No poll is cut short for a source that lacks even the list held |

**Cost.** A client that holds only the next list goes on asking until the top, if witnesses are out of reach and few servers deny.

**Tests.** `mirrors::hiding`. Five failed before, and the sixth bounds that cost.

## What a tester then found

Another tester, a model, showed that servers which had once been blocked are still dropped after 1 s in every poll. Giving them 4 s mended its case, but left a blocked client too few polls: `a_late_list_is_polled_for_though_the_servers_stay_silent` failed in 21 of 149 runs. So that was undone.

The servers now have 14 s in each poll, and mirrors that have answered are polled again meanwhile. That left one deadline for each party in place of five flags. While a list is late, a blocked client dials the servers for longer, and a `refresh` beside `follow` can wait 14 s for its turn. `a_lagging_mirror_cuts_off_no_far_servers_that_are_back` and `a_late_list_comes_from_a_mirror_while_silent_servers_are_waited_for` failed before.

It also showed that a fast `Date` made a new client wait out every blocked server, for 33 s. The search for a later list now gives silent sources 10 s.

`a_fast_date_makes_nobody_wait_out_every_blocked_server` failed before.

A model that read the bound on the search saw that it would also cut off a mirror's download after about 32 s, and leave a slow clock on an older list. Cutting off none [was worse](a-mirror-held-the-search.md).
