# A fetch under Wine sometimes crashes as it exits

**Found by** CI, where the first `fetch` of `.ci/systems` printed its result, and its Wine process then died of a segmentation fault.

**How it shows.** With 16 side by side, 11 of 1,013 cold fetches did so, each after printing its result. None of 1,832 runs of `--version` did.

**Cause.** It isn't known. The signal ends Wine's own process, so my guess is a race between the exit and threads that still run. Whether release 0.6 does it, or real Windows, wasn't tried.

**Still open.** The test is unchanged, so it can fail by chance.
