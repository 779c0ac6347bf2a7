# Going back to 0.3 after one document stopped publication

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

Found by a model that tested the operator's tools on real processes.

## How it showed

All nine upgraded, saw one document whose `merge` line said 3, and went back, as the manual allowed. Release 0.3 then published nothing.

## Cause

That document's `merge-plan` already bound the next to version 4. The manual put the point of no return one document too late, and `status` didn't show it. The upgrade's test missed this, since it kept one authority away before going back.

## Fix

The manual's steps now go by `merge-plan`, and `status` has a notice from that document on. Upgrading again ends such a stop, and nothing is lost in it.

Release 0.3 can't be changed, and it must obey the plan. Holding the offer of version 4 back for a day was weighed and not built: it only moves the same boundary, and keeps version 3's wrong answers for that day.

## Test

`a_document_that_binds_the_next_to_a_higher_merge_version_says_so`, and `back_to_0_3_by_an_order.py`, which plays the steps.
