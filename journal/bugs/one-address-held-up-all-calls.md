# One address held up all calls

A model that tested release 0.5 left 30,000 watches from one address. Other ranges were then called after 14 to 18 s at the median, on an idle link. `call_in_turn` had one order for all, and paused after each call for a reply's time.

Wide ranges now take turns. The cost is that the clients of a crowded range are called later than those of a sparse one. The test is `one_ranges_idle_watches_hold_up_no_other_ranges_calls`.

A model that reviewed the code also saw that a watch was removed before its call was sent, and that the call was dropped if refusals had used up their share. The watch now stays until there is room. The test is `a_call_that_finds_no_room_is_sent_later`.
