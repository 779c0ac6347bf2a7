# A fast clock went unnamed once a mirror had the next list

**Found by** a model that tested the unchanged programs. The network was blamed.

**Cause.** One server's time counted only if its newest list was the current one by that time.

**Fix.** The next one counts too, if by the machine's clock it is over.

**Cost.** None.

**Test.** `a_fast_clock_is_named_though_the_mirror_has_the_next_list`, which failed before.
