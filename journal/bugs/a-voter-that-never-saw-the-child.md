# A final document went with the disk of a voter that never saw its child

Found by a model that reviewed the agreement, with a search many periods deep.

## How it showed

A trial fix kept the period of the newest final document in the key folder. A voter that never learned of the finality lost its disk, and the document was undone. Keeping each vote's parent closed that, but a voter that had lost the only copy of its parent then never voted again.

## Cause

A wiped voter can't tell a hidden parent from a final one.

## Fix

[Six peers after a loss](three-lost-disks-undid-final-documents.md). It needs no floor in the key folder.

## Test

`a_final_document_outlasts_the_disk_of_a_voter_that_never_saw_its_child`, and `a_voter_that_has_lost_the_only_copy_of_its_parent_waits_for_a_sixth_peer_and_votes_again`.
