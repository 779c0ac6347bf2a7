# A retirement was forgotten by the merge that added it

Found by a model that reviewed the uploads' code.

## How it showed

With 100,000 retired keys, an unlisted key's retirement had a receipt and was in no document.

## Cause

Among equal ages the lowest id was forgotten, which a party with throwaway keys could arrange to be another's.

## Fix

What a merge adds is forgotten last. Among the rest of one age, a hash of the parent and the id decides. Forgetting the oldest would be better, but the annex has no height for a retirement, and release 0.3 refuses a further word on that line. It takes [merge version 4](merge-version-4.md).

## Test

`a_retirement_is_in_at_least_one_document_when_the_retired_keys_are_full`. The cost is a hash for each retired key in a merge that must forget one.
