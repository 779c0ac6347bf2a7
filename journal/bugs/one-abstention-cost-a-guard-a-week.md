# One abstention cost a healthy relay `Stable` and `Guard` for a week

Found by a model that reviewed the list's flags, weights and merge.

## How it showed

Three authorities with new disks had probed 55 of 100 relays by their first vote. Beside two liars, the other 45 lacked `Guard` 160 periods later.

## Cause

In a short history, a run measures how long the authority has watched, and the median leaves no slack.

## Fix

An authority abstains where a relay that it has never seen down, and hasn't watched for its whole age, misses only the demands on its run and on being known. It still votes against for weight or age.

## Test

`a_period_in_which_an_authority_could_not_tell_costs_no_relay_its_guard_flag`.
