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

## If it comes later, or was deleted

It was still lost if no server sent the document in that time, or if the file was deleted. Taking the loss back would be hard, since a lost run forgets the certificates that it can't prove.

So the protocol is started as a trial. If that is lost only for want of a document, nothing of it is kept. The authority serves its status, links to its peers and asks for the document, and then starts anew.
It stops asking once six peers are linked, since it can then recover as lost, or at its operator's order to go on. The cost is that it tells no peer the time meanwhile.

The tests are `a_damaged_document_is_no_loss_if_its_peers_return_only_after_its_start`, which was expected to fail, `a_deleted_archive_is_no_loss_among_the_last_six` and `one_that_waits_for_its_document_starts_as_lost_when_it_is_told_to_go_on`.
