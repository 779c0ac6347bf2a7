# A mirror's clock was believed too far, or not at all

**Found by** a tester, a model, in [the fix for slow clocks](a-slow-clock-at-a-mirror.md). At a web server with a fast clock, a right client took the next list and had none to use. A slow client stopped at a mirror that was no longer kept, and delivered an expired list. At periods of 40 s, a slow new client held only a list that hadn't begun. A hidden `Date` was known to defeat that fix.

**Cause.** The reader took the later of two clocks for the truth, and fetched one list by it. Tests at periods of 4 s hid that a list proves only its cut.

**Fix.** The `Date` now only raises a suspicion, as does its absence. The client first takes the list before the index's last, which has begun by any honest clock. It then asks all its sources for up to two later ones, and these prove the time.

**Cost.** A mirror without a `Date` is asked for its index at each visit. One whose clock is periods fast sends the client to its other sources in vain. A slow client uses the list before the current one until the next is out, since to it that looks the same as a fast mirror.

**Test.** The four of `mirrors::clocks`, which all failed before. The test sites now send a `Date` by default, as every real server does.
