# A question that was replayed for a week showed the period held

Found by a model that reviewed the client.

## How it showed

Two recorded questions of one bucket of lags got 652 and 871 bytes, once the server had dropped the older base.

## Cause

The choice between a delta and a snapshot followed the period held.

## Fix

A server sends a delta only if it lacks no document of the question's bucket, so the whole bucket changes at once. That also covers a gap in its history, and a cache that is still filling it. The bucket in which a full history ends is divided after a lag of 166.

The review proposed to answer old questions as if nothing were held. That needs the server's clock, and gives a snapshot to every client whose own is slow.

## Test

`a_question_replayed_a_week_later_shows_no_more` and `a_bucket_of_lags_gets_deltas_only_while_all_its_documents_are_held`.

## Cost

A server that lacks one document sends snapshots to that document's whole bucket. A client that is 167 periods behind may get one too. Nothing changes on the wire, and clients of 0.3 gain as well.

## What is left

The time at which a bucket changes shows which period the client was after. The path knows that from the time of the question, unless the client's clock is periods off.
