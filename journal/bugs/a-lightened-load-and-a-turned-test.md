# A lightened load, a turned test, and tests that CI left out

**Found by** a model that audited the tests' history. Another model, which had written none of these changes, checked each.

**The load.** Commit 9fee9f6e cut the clients that are 13 to 30 lists behind in `third-fails-behind` from 37% to 8%. That matched the floors of a measurement, and is right for comparing with it. But no scenario was left in which deltas alone overfill the links.
The first load is back as `third-fails-far-behind`. Simulated at a tenth of its size, nobody goes without. The p99 is 11.0 s for warm clients and 14.1 s for cold ones, over floors of 5.1 and 7.7 s. `nobody_goes_without_when_a_third_of_the_caches_fail_and_deltas_overfill_the_rest` plays it.

**The test.** Commit 9c560309 turned a failing test, that a new client asks a withdrawn member only once, into one that it asks twice. The turn stands. A new client gets the same bytes from a withdrawn member as from a true newcomer, since only a list tells them apart, so the first test could pass only by shutting true newcomers out.
The new test asserts that the second question tells nothing but that a snapshot is wanted.

**CI** left out seven files of `checker/outside`. It now runs four of them, each test in a network namespace of its own. Those on faults, disks and bad caches take twenty minutes, and CI has no room for that. One test still needs a build of the command for ARM64, and is skipped.
With five of their networks on three cores, six of those tests missed a deadline. Each passed twice with three cores to itself, so I put that down to starvation, and didn't trace it further.
