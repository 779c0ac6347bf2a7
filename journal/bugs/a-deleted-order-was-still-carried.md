# A deleted merge order was carried until a restart

Found by a model that tested the operator's tools on real processes, as a lead from reading the code.

## How it showed

It was not played on processes. Votes went on carrying an order whose file had been deleted.

## Cause

The protocol was told of a new order, and never that there was none.

## Fix

It is now told that too. Another authority that has the order can still carry it.

## Test

`an_order_that_its_operator_has_deleted_is_not_carried`, which covers the protocol and not the watch on the file.
