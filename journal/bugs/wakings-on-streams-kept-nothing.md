# Wakings on streams kept nothing

**Found by** a model that tested release 0.6.

With datagrams blocked, at 100 kbit/s, wakings of 8 s each brought 96 kB of a list of 235 kB. Seven or eight of eight clients had no list after seven of them.

A trace showed three streams that were each asked for three of the 17 blocks before the line was known to be thin. They shared it evenly, so the first quarter was whole only when nine blocks had come. In later wakings, one source after another was tried with a block beyond the next quarter.

| Change | Result |
|---|---|
| The first ranges cover only the first quarter, and no trial comes for 6 s before that is whole | Seven of eight got a list. Two tests of trickling caches failed |
| One trial at any time, and more in the first 6 s only within the next quarter | All eight, in four or five wakings. One such test still took 21 s of 20 |
| The same, with short first ranges only where the usual ones each go a block beyond the quarter | All eight, in four wakings. That test still failed, by the rule for trials, and four streams for a whole list wasted 1.51 of 1.5 |
| Trials wait only in a resumed download, and first ranges are short only where the usual ones bring twice the quarter | Chosen. A first download of 8,000 relays is as it was |

The real line's results vary with the machine's load: once all eight got a list without these changes. So the test is in virtual time, with round trips of 350 ms, where one download takes 22 s: `wakings_that_bring_half_of_a_short_snapshot_on_streams_add_up`. Before, even wakings of 14 s kept nothing there.

**What remains.** On that path, wakings of 10 s keep the first quarter and never the second, so `wakings_that_bring_two_fifths_of_it_add_up_on_a_long_path` is expected to fail.

The tester's script still fails at times on crowded cores. In one such run, seven of eight clients kept nothing in the same three wakings, which is one period, and then went on as usual. That suggests a late list, but wasn't traced. The eighth stayed at its first quarter, as above. With less load all eight had a list within five wakings.

**Cost.** On a fast link without datagrams, a snapshot of about 140 to 400 kB may take a round trip more. That wasn't measured. A resumed download may stay with slow sources for up to 6 s longer.
