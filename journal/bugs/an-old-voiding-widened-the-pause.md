# An earlier voiding widened the pause in receipts of a later one

Found by a model that tested the fixes on real processes.

## How it showed

Thirty far periods had been voided. Operators then voided one coming period, and no upload got a receipt for 8 periods. Without the earlier voiding it was one.

## Cause

The highest batch that could [be a void one](a-void-certificate-revived-a-relay.md) counted the periods of every earlier voiding.

## Fix

It counts only documents that the batch can rest on. Those are of no later period than its own, and each voiding's begin at that voiding's height.

## What remains

Earlier periods that were voided only a few documents before still count. Liars may have kept back a later document that rests on theirs.

## Test

`an_earlier_voiding_adds_only_the_documents_that_a_batch_can_rest_on`.
