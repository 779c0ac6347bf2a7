# The count of caches contradicted the headline

Found by a model that tested the health pages in a browser.

## How it showed

At each end of an outage, caches "are current" stood beside a stale list, or the reverse.

## Cause

Caches are asked once a period, and the count was given in the present tense.

## Fix

It says what they had, and how long ago.

## Test

`the_count_of_caches_says_how_old_it_is` in `crates/authority/src/monitoring/tests/present.rs`.
