# A measurement that changed in an outage was never voted

Found by a model that tested the authorities on real processes.

A list moved a weight to 5,000, the authorities stopped for two periods, and all nine scanners went to 4,100. Every later list said 5,000. An authority took a skipped period to mean that the weight had moved
without it, and so that others had told its news.

My first fix asked whether the parent is newer than its last vote. But with five scanners, one that was away is needed too, and the others can't have told its news. So any change since its last vote is now news.
With that, deltas under liars and absences are at most 1.20 times the calm ones in `quiet_votes.rs`, whose limits are unchanged.

The test is `a_measurement_that_changed_while_it_was_away_is_news_though_the_weight_has_moved`. It replaces one that pinned the wrong assumption.
