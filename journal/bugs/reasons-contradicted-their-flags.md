# Reasons contradicted their flags

Found by a model that tested the health pages in a browser.

## How it showed

A guard had the reason "mean run of 20 periods, needs 42". A restarted authority quoted thresholds that no vote had used.

## Cause

The reason is one authority's present view, and the page didn't say so. It also quoted shortfalls on which the authority abstains, and default thresholds before its first vote.

## Fix

The page says whose view it is. In the other two cases it says that the authority has no opinion, and `explain` shows no thresholds before the first vote.

## Test

`no_shortfall_is_quoted_for_a_flag_on_which_it_abstains` in `crates/authority/src/monitoring/tests/present.rs`, and `a_flag_that_a_relay_lacks_comes_with_its_cause` beside it.
