# One Python rig, and one previous release

The tests from outside, the reproductions and the benchmarks each had their own code to start processes, wait and ask over HTTP. CI also built releases 0.4 and 0.5.0 to upgrade from them, and
the product kept code only so that those programs could still be its peers.

## The rig

It is now `rig/`, as in commit a8558542, and each folder that uses it has a symbolic link to it. That commit had stored the three links as plain files, so they were made again.

## Which releases CI runs

| Option | Verdict |
|---|---|
| Go on building 0.4 and 0.5.0, and add 0.5.1 | No. Each needs code in the product, and a build in CI |
| Run only 0.5.1, and drop the older tests | No. The folders of 0.4 and 0.5.0 were opened only by those tests, and stored data must open for good |
| **Run only 0.5.1, and resume a packed network of each older release** | Chosen. `network-0.5.tar.xz` was recorded with a07eff9a for that |

A packed network is a copy, so its nine authorities start as lost. An upgrade in place from 0.4 or 0.5.0 is therefore no longer run on processes. The store's own tests still read their markers.

The test of a log that has ended needs a list of merge version 4, which no new order can give. It now has 0.5.1 order the packed network of 0.4 back, and upgrades after that.
