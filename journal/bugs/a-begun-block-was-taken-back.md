# A begun block was taken back in every waking

Two tests of wakings failed in one run of CI. In one, 16 wakings of 20 s on plain streams kept nothing. In the other, a night asleep cost 2.02 times the bytes, against a limit of 2.0.
Both had passed dozens of runs on builds of the hour before, and the real client draws its guards from the system's randomness, so no failure could be repeated.

A feature for tests now seeds a thread's draws. That left cases with several sources to chance, since guards are drawn in a save, on another thread. So the tests' client now saves on its own thread, and two runs give the same 38 figures.
With the seed, 3 of 48 draws never finished, and 9 more cost over 3.7 times the bytes.

One trace showed three streams losing their blocks at 16 s, as the line turned out to be thin. A rule for policed links took all blocks from a stream without a seat, even one that had nearly come.
That block lay in the first quarter, and its second copy waited behind five seconds of queue, so the waking kept nothing.

| Rule for a stream without a seat, after a burst | 48 draws of wakings | 24 draws of a night asleep |
|---|---|---|
| It keeps nothing, as before | 3 never; median about 1.3, worst 5.9 | Up to 1.95 |
| **It finishes the block that it has begun** | Median 0.97, worst 1.50 | Up to 1.75 |
| It keeps a whole range, as without a burst | Median 1.38, worst 1.69 | Up to 1.85 |
| As the second, and a stuck stream does so too | Median 0.99, worst 1.50 | Up to 1.85 |

What the second costs behind a policer was checked only by the tests of carriers. `DRAW=N` runs the tests of wakings on other draws. All pass on draws 1 to 40.
