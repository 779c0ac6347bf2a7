# A measurement that changed in an outage was never voted

Found by a model that tested the authorities on real processes.

A list moved a weight to 5,000, the authorities stopped for two periods, and all nine scanners went to 4,100. Every later list said 5,000. An authority took a skipped period to mean that the weight had moved
without it, and so that others had told its news. It now asks whether the parent is newer than its last vote.

The test is `a_measurement_that_changed_while_nothing_was_published_is_news`.
