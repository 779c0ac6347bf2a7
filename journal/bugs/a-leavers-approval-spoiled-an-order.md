# A leaver's approval spoiled a merge order in silence

Found by a model that tested the operator's tools on real processes.

## How it showed

Nine operators approved an order, and one seat was handed over before it was installed. Every authority logged that it took the order up, and none carried it out.

## Cause

A vote dropped the whole order if one approval failed under the new committee. The check that raises the alert only counted approvals.

## Fix

Both now leave out the approvals that aren't by present members, and go by the rest. Too few raise the alert at once.

## Test

`an_approval_by_one_that_has_left_spoils_no_order_and_counts_for_nothing`.
