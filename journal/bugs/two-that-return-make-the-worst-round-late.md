# Two that return just before the cut made the worst round late

Found by a model that made the simulator judge six from the cut.

## How it shows

Two of the last six are cut off while thousands of relays upload, and return 3 s before the cut. Four clocks are slow, and the first three leaders are bad. The liars send no junk.
In the simulator the list is signed after 11.9 s, and four serve it after 12.8 s. The two serve it after the deadline, at 15 s. Without the partition all serve after 12.6 s.

## Cause

The two sign without the votes, and must then fetch the document. A peer answers in order, and each has been asked for thousands of the uploads that they missed. So this is [slow catching up](catching-up-can-miss-the-deadline.md) in another form.

## Fix

I tried leaving each peer no more than 256 uploads to answer. That cut the certificates that one peer sends from 10.8 MB to 6.2 MB, and both were still late, so it was not kept.

The document now goes ahead of the certificates. From its decision until the deadline, an authority answers for a document or a part on the round's lane. That lane is kept free for the round's steps, of which only a signature is then left.
After the deadline it takes the bulk lane again, or parts that were asked for just before a cut would delay a vote. The test passes with this change alone, so asking for no uploads once the round is decided was not tried.

## Test

`the_worst_round_is_on_time_if_two_of_the_six_return_just_before_its_cut` was an expected failure, and passes. It was not played on real processes.
