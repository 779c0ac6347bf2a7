# One lost disk brought a retired key back

Found by a model that reviewed the code of uploads and durability.

## How it showed

Five documents showed a retirement while three authorities were cut off. A voter came back empty, caught up from those three and two liars, and built on the old parent. All adopted that chain.

## Cause

Finality counts on a voter's memory of its parent.

## Fix

[Six peers after a loss](three-lost-disks-undid-final-documents.md).

## Test

`a_retirement_in_a_final_document_outlasts_one_lost_disk`.
