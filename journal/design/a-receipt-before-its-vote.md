# A receipt that seemed to come before its vote

On separate machines the checker failed promise 3 once. A relay recorded a receipt for period 70 at 8 ms after a cut. Its origin recorded its vote for 69 at 30 ms, and
document 69 lacked the upload. Either the receipt overtook the vote that it waits for, or the checker compared two hosts' clocks.

**The system.** `a_receipt_that_waits_for_the_origins_vote_leaves_after_that_is_stored_and_sent` gives an origin all its stamps for the later period 30 ms before its
own cut. The vote is stored, then sent, and only then is the receipt given. The disk's thread keeps that order, and the lab records the vote before that thread gets it.

**The checker** took the first vote after the time in the *relay's* record. To force that, I took a passing history of `scenarios/upload-storm.toml`, with 16,810 receipts, and put the
relays' times back by 300 ms. The checker reported 258 violations of the same form.

A tolerance would have hidden a real fault of that size. Instead the origin records each batch that it acknowledges, with the period that it has last voted in, and the checker takes
the next vote in that one record. It passes the shifted history. With true clocks it is stricter than before, since an origin gives a receipt before the relay has it. A receipt that
its honest origin didn't record fails the run. Only if that host lost power, and so may have lost the end of its record, is the relay's time still used.
