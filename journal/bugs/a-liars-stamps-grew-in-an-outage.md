# A liar's stamps grew without bound in an outage

Found by a model that reviewed the code of uploads and durability.

## How it showed

It had the same 2,048 retirements stamped under each period's date. The disk held 5 MB after 15 periods, and 20 MB after 60.

## Cause

Nothing is dropped between documents, and only listed uploads counted towards the limit on restatements.

## Fix

An upload that was stamped under another date counts too.

## Test

`what_a_liar_has_stamped_in_an_outage_is_bounded`.

## Cost

In an outage, an origin that has had 32,768 uploads stamped again gets no more of those stamped until the next document. New uploads are not affected.
