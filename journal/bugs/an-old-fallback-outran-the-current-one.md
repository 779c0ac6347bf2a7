# One fallback's old list ended the wait for another's

Found by a model that tested the fix for silent fallbacks, on real processes.

## How it showed

All nine lost their disks. One fallback had stopped two periods early, and the one with the last list was down. The authorities built on the old list, and a receipt and a retirement were lost.

## Cause

[My first fix](a-silent-fallback-is-not-an-empty-one.md) went on asking the silent fallback, but handed over the old list at once, and any document lets an authority vote. Its test checked only the asking.

## Fix

An authority with no document is given a fallback's list only once all have answered, or if it is of the open round, so that none can be newer. Authorities that all come back on old disks still have a document, and vote on it without waiting.

## Test

`one_fallbacks_old_list_is_not_used_while_another_is_silent`.
