# Six that upgraded while three were long down gave no receipts

Found by a model that tested [the seventh holder](founders-on-new-hosts-found-the-network-again.md) on real processes. It is open.

## How it showed

Nine ran release 0.3. Three were then down for over 168 documents, and the six upgraded. They published, but answered each upload with 503 "until 7 authorities have had a list", though nine had. `status` didn't name the cause.

## Cause

Release 0.3 didn't record who has had a document, and the archive no longer had a vote of a seventh.

## Why it stays

Nothing else that is stored shows a seventh. Release 0.3's records are about the authority's own promises and about waiting uploads. A seat gets its `key` line and its sealing key into the documents by voting for the first one, which it may never receive. Such a seat could still help found the network again, without an upload that has a receipt. So time gives way.

The 503 now says "are known to have had", `status` warns, and the manual says to bring a seventh back first. One contact ends it.

## Tests

`an_upgrade_with_three_down_for_longer_than_the_archive_reaches_costs_no_receipt` is expected to fail. The warning has `its_operator_is_told_when_receipts_wait_for_a_seventh_and_when_that_ends` and `it_warns_while_receipts_wait_for_a_seventh_authority`.
