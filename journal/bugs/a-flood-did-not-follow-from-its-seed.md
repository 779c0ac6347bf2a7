# A simulated flood didn't follow from its seed

`a_herd_is_served_through_floods` failed once in 30 runs of one build and one seed, with a cold p99 of 1.008 s against a limit of 1.0. The other runs gave 0.84 to 0.94.

With one flooding connection the figures were always the same. With 1,000 plain ones they differed. The guesses were the order of a hash map, the bytes of junk uploads, and a poll's random patience.
The cause was that many requests waited for one snapshot on a `watch`, and Tokio wakes a watch's readers by lot. They now wait in a list, and are woken in the order of their asking. A poll's patience comes from the server's own seeded generator too.
Four runs then agreed to the byte, at 0.92 s.

That makes the test repeatable, and the product no faster. Some other order of arrivals still takes just over a second.

On seeds 1 to 8 the cold p99 is 0.85 to 1.07 s, and two miss the limit. Without the flood it is 0.79 to 0.90 s, so the miss is the flood's. It wasn't traced, and a test of seed 7 is expected to fail.
