# Two thieves and an old disk undo a final document

Found by the search over many periods, with seed 5071014, which a model ran before release 0.4. It is open, and was not played on real processes.

## How it showed

Three authorities were cut off, and two others revoked their keys. Four documents later, thieves used both keys from off the path, beside two liars, and a sixth authority went back to its disk from before the revocations.
The thieves, the liars and the three then signed a document that passes over a final one.

## Cause

It was not traced. The reduced script still needs the thieves and the old disk. My guess is that the authority with the old disk gives the three the answer to a ping that the thieves can't.

## Fix

None was tried.

## Test

`two_thieves_beside_an_old_disk_undo_no_final_document` is expected to fail.
