# One damaged document counted as a lost disk

Found by a model that flipped bits in an authority's files on real processes.

## How it showed

One bit was flipped in a file of the archive. The authority then counted as lost, and with three others away that cost five periods.

## Cause

The records name the document on which the authority last voted, and the archive must have one as new. That rule is needed: a vote promises never to build on an older parent, and uploads are dropped once a document lists them. But it was judged at the start, before the document could be fetched again.

## Fix

If the newest file is damaged or unreadable, the authority first asks the other authorities and the caches for that period's document, for up to 10 s. A period has only one, so the protocol then starts as it would have without the damage, and none of its rules has changed. A later document serves only to fetch its parents, since the protocol must see whether it shows a forgotten vote. One that expired keys could have made is refused.

## Test

`a_damaged_document_is_fetched_again_and_the_last_six_go_on` and `a_damaged_document_is_no_loss_if_its_peers_start_a_second_later`.

## Cost

A start with such a file waits up to 10 s before it listens, if nobody sends the document. That is so even if the one before would have been enough.

## What remains

It is still lost if no server sends the document in that time, or if the file was deleted. `a_damaged_document_is_no_loss_if_its_peers_return_only_after_its_start` is expected to fail.

The protocol could take the loss back once it has the document. That wasn't tried. It restores its certificates and hand-overs by the document that it starts with, and forgets a certificate that it can't prove, so it would take more to show that no upload is lost.
