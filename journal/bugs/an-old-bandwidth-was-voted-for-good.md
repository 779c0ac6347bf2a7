# An authority that missed an upload voted the old bandwidth for good

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

Authorities that were stopped while a relay went from 100 to 1,000 went on voting 100.

## Cause

The remembered figure came before the entry's, whatever its revision.

## Fix

It comes first only if it is of the revision being judged. I first preferred the entry's at equal revisions too, which gained nothing and broke a test's set-up.

## Test

`an_authority_that_missed_an_upload_votes_the_figure_that_the_list_shows`.
