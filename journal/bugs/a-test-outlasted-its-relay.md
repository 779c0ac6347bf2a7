# A test outlasted its relay

**Found by** CI, on cores that builds shared.

**How it showed.** `nodes_with_a_flipped_bit_in_every_file_come_back_and_agree` missed its relay in the 27th period.

**Cause.** The relay is uploaded once and never runs, so the merge rightly drops it after 24 lists. On idle cores the test ends sooner.

**Fix.** The test demands the relay in each of the network's first 24 lists, in which no merge may drop it.

**Test.** That one. In the same run `periods_stay_on_time_when_six_clocks_jump_a_day_ahead` failed. Its logs show the three rounds before the jump missing their half second too, so the cores were at fault, and it is unchanged.
