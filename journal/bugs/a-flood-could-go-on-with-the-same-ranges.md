# A flood could go on with the same ranges

Three known issues had one cause: each limit was divided by what a range held at that moment, and nothing remembered what it had just had.

| How it showed | Fix | Test |
|---|---|---|
| 103 ranges held all probes for as long as they liked | The last sixteenth of the places goes only to ranges that have had none of it for 24 lists | `two_hundred_ranges_can_not_go_on_holding_all_probes` |
| 137 ranges used up each list's new relays | The same | `two_hundred_ranges_can_not_go_on_using_up_the_new_relays` |
| While an authority was down, some forty ranges kept others' uploads waiting for all their 10 s | Half of each batch is for the first uploads of ranges that have been quiet for a minute | `a_lasting_flood_from_a_hundred_ranges_does_not_delay_a_range_that_has_been_quiet` |

A flood now needs 31 new ranges for each list to keep out new relays, or 24 for each 5 s to hold the probes. That is about 750 or 7,000 ranges before it can use one again, with periods of a minute.

| Other option | Verdict |
|---|---|
| Ration the whole last quarter | A lesser flood would leave an honest range one newcomer in 24 lists, where it has one in each. Reasoned only |
| Give a quiet range credit in the queue's virtual time | One range alone moves that time on so fast that the others earn their credit back in 0.2 s. Reasoned only |
| Put quiet ranges' uploads before all others | Built. A hundred ranges that each came once held up an honest range's second upload, and `ranges_that_come_one_after_another_do_not_use_up_an_origins_share` failed |

**Cost.** An upload that isn't its range's first can wait twice as long while many ranges begin at once.

**What is left.** The first wave of a flood succeeds as before, and a range that has sent anything in the last minute waits with the flood. The retirements of unlisted keys had such a memory already. No rule helps against a party that keeps finding new ranges, since those look like a crowd.
