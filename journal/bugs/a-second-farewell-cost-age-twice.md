# A second farewell took an idle spell off a relay's age twice

Found by a model that tested the agent, the client and the scanner's files.

## How it showed

A relay left twice and came back. It had been idle in 7 documents, and lost 12 of its age.

## Cause

Merge version 4 keeps the idle count through a second farewell, but also moved `LISTED-SINCE` on as if the spell had ended.

## Fix

Only the part of the spell that is no longer counted as idle comes off at once.

## Test

`a_second_farewell_costs_no_more_age_than_the_first`.

The digest of merge version 4's vector changed with this. I had left that test out of my run, so it failed on the main branch for an hour. With only this fix undone, the old digest comes back.
