# Floods from a few dozen ranges kept out new relays

A model that reviewed the project's records found it.

A range could hold a part of what was free, so the free part shrank geometrically: 25 ranges held all probes, 50 all new relays of a period, and 400 wide ranges the whole list.

The end of each limit now goes one place to a range, so its price grows with its size and not with the logarithm. That is the last quarter of the probes and of the new relays, and the last sixteenth of the list.
In the protocol's rig it takes 103 ranges to hold all probes, and 137 to use up the new relays. The list's sixteenth has room for about a thousand of the longest entries, which is reckoned and not measured.
The cost is that an honest crowd from a few ranges gets three quarters of what it got, and that shares of the list are of 15/16 of it.

## What has no fix

A new key has no history, so a flood from so many ranges is the same, message for message, as a crowd from them. A limit of N places that refuses nobody beside N ranges is no limit. Larger ones cost sockets,
or bytes in every vote.

Retirements of unlisted keys already went one to a range, and sixteen ranges used them up in every period. Nobody pays for one, and every annex carries it for good, so the limit can't grow much. Eight more places are now kept for ranges that have
sent none for 168 documents. A lasting flood so needs 1,344 ranges, though 24 still suffice for one document, and an origin that restarts forgets them. Clients use no unlisted key, and one that a thief gets listed
[can always be retired](floods-kept-out-listed-relays.md).

## Test

`twenty_five_ranges_of_silent_newcomers_leave_a_probe_for_another`, `fifty_ranges_leave_room_for_a_new_relay` and `four_hundred_wide_ranges_leave_room_for_a_newcomer` now pass.
`senders::known` has the two new numbers, and `a_flood_of_retirements_needs_eight_new_ranges_for_each_document` those of the retirements. `sixteen_ranges_leave_room_to_retire_an_unlisted_key` now passes.
