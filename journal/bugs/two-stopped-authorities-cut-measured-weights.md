# Two stopped authorities cut measured weights

A model that tested release 0.6 found this.

**How it showed.** Five authorities had scanners, and two of those stopped. A young relay fell from 8,000 kB/s to 20, and one that was measured at 50 rose to 6,800. One old file, or one new one, did the same.

**Cause.** An authority without a file spared a measured weight only above `max_unmeasured_weight`, and otherwise voted the relay's own word. With five scanners of nine, any fault gave those votes the median.

**Fix.** An authority without a measurement votes the listed weight of a relay that is marked as measured. [The design note](../design/whose-fault-a-measurement-is.md) has the limits on that.

**Test.** The three in `crates/judge/src/tests/merged/scanners.rs`.

**Cost.** With exactly five scanners, a measured weight moves only as far as all five agree, and not at all while one is out.
