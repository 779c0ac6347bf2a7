# An origin repeated an old receipt

A model found this while it tested unchanged programs.

## How it showed

A relay got a receipt, went down, and was dropped, while its origin was cut off for about 25 documents. It posted the same bytes just after the origin's return, and got the same receipt. No later document listed it.

## The cause

The origin kept the receipts of two documents, and aged them by one step for each document that it took, however many it had skipped.

## The fix

Each receipt is kept with the height and the open round at which it was made. It goes once the height has risen by two.
Height alone was the first idea, and isn't enough: an origin that is back in touch can have five answers about a repeat before it has fetched the new document. So a receipt also goes after three periods. In a long outage, a repeat then costs a new batch.

Every other `handle_document` of the uploads was read for the same mistake. One had it: the memory of ranges that had retired an unlisted key counted 168 steps, and so lasted too long. It now goes by height.
The others either compare heights, or start a count afresh at each document, where a skipped one only leaves a limit stricter.

The test is `an_origin_that_was_away_repeats_no_receipt_of_an_entry_that_has_been_dropped`.
