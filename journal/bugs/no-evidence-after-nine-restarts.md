# Nobody kept a document's evidence after nine restarts

Found by a model that tested the operator's tools, which saw it once, across an upgrade.

## How it showed

All nine were killed after a round was decided and before it was published. The document came out, and `audit merge` exited with 1 on it, since no authority had its votes.

## Cause

The journal kept a prepared document, so that a restart could sign it. The votes and certificates behind it were only in memory.

## Fix

They go into the journal with the document, and stay until the next round opens. A start reports them again if the document is already stored, since a kill can also come between storing the two. The cost is one more record on tmpfs in each round, as large as the evidence.

Writing the evidence to the disk before signing was rejected: it adds a sync to the round, and an authority that restarts between preparing and deciding would still lack it. If all nine reboot in the moment between storing the document and its evidence, that evidence is still lost.

## Test

`the_evidence_for_a_prepared_document_outlasts_crashes_and_goes_with_its_round`. It was not played on processes.
