# An order for the merge version in use held nothing

Found by a model that tested the operator's tools by the manual.

## How it showed

With eight upgraded, operators ordered version 3 to keep the way back. The document then had `merge-plan 3`, which the manual says is safe. The ninth upgraded, the network moved to 4 by itself, and going back to 0.3 stopped publication.

## Cause

The merge takes up any version above the highest that it has had, and an order for the version in use doesn't raise that mark.

## Fix

`draft`, `approve` and `install` refuse such an order, and say when to give it. The merge can't be changed to honour it, since release 0.3 makes those documents too.

## Test

`an_order_that_would_not_keep_the_network_at_its_version_is_refused`. Four tests of orders had used such an order, and now begin from a document that moves to 4.
