# Two that return just before the cut make the worst round late

Found by a model that made the simulator judge six from the cut. It is open.

## How it shows

Two of the last six are cut off while thousands of relays upload, and return 3 s before the cut. Four clocks are slow, and the first three leaders are bad. The liars send no junk.
In the simulator the list is signed after 11.9 s, and four serve it after 12.8 s. The two serve it after the deadline, at 15 s. Without the partition all serve after 12.6 s.

## Cause

The two sign on their peers' vouches, and must then fetch the document. Their links are still full of the uploads that they missed, so this is [slow catching up](catching-up-can-miss-the-deadline.md) in another form.

## Fix

None was tried. Uploads that a decided document lists needn't be fetched any more, so holding those requests back until its parts have come may be enough.

## Test

`the_worst_round_is_on_time_if_two_of_the_six_return_just_before_its_cut` is expected to fail. Its control passes.
