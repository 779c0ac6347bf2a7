# A sleep in a download was blamed on the clock

**Found by** a model that tested the unchanged programs. After 22 s of sleep, the clock was called 22 s fast.

**Cause.** The servers' times were brought forward by the monotonic clock, which stands still in a sleep.

**Fix.** What the two clocks drift apart in a download is allowed for, as a pause already was.

**Cost.** A clock that jumps ahead in a download is named only by the next.

**Test.** `a_sleep_in_a_download_is_not_blamed_on_the_clock`, which failed before.
