# Overheard certificates were undercounted

**Found by** a model that read release 0.6.

**How it would show.** A liar makes an authority that catches up hold many times the 2 MiB that each sender is allowed.

**Cause.** A certificate was kept whole, but only the descriptors that a quorum had accepted were counted.

**Fix.** Its encoded length is counted.

**Test.** `what_it_overhears_is_limited_by_all_that_it_keeps`.

**Cost.** None was measured.
