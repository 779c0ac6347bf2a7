# Gaps in the rules on expiry

**Found by** a model that tested [the first fix](a-slow-clock-used-an-expired-list.md) on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a fast clock was set right, a current list stayed refused | Two sealed times were needed within one download. The first server may have the next list, a named one may be down, and a mirror seals nothing | The witnesses are asked if the download ended early. Mirrors and named servers decide by those that answer | `a_corrected_clock_has_its_list_though_the_next_is_out_or_a_named_server_is_down` |
| Told that its list was about to expire, `follow` slept past that | Nothing woke it for the next poll | It wakes for that | `without_the_authorities_a_running_client_asks_again_when_its_list_is_said_to_expire` |
| With witnesses blocked, a lagging guard's true time led nowhere | The other guards were never asked | An open doubt makes the next download look for a later list | `where_witnesses_are_blocked_a_guards_late_time_sends_the_client_to_its_other_guards` |
| A clock that was a day slow kept a list through a sleep of six periods | The proven time stands still in a sleep | Such a client asks after each sleep. Adding the sleep to the proven time was rejected, since a clock that is set right looks the same | `a_client_whose_clock_is_known_to_be_slow_asks_after_a_sleep` |
| One fast server of two that the user had named kept the list refused | A tie counted against it | Half are enough, and the other's word is followed up | `one_fast_server_of_two_does_not_keep_the_list_from_a_corrected_clock` |
| A failed `fetch` removed the note of a map's expiry from a shared folder | It held no list that the note was about | The note goes only once a later list is held | `a_client_that_has_no_use_for_a_map_leaves_the_note_of_its_expiry` |

**Cost.** One mirror that echoes a clock which was set back can revive an expired list. While a doubt is open, the client polls its guards and witnesses as often as it would for a late list.
