# `follow` got no annex in an outage

Found by a model that tested clients and connectors on real processes.

## How it showed

It warned that one cache might have chosen its stale list, and never asked again.

## Cause

It tried once, before a second source had been heard.

## Fix

It tries again at doubling intervals.

## Test

`follow_gets_the_annex_of_a_stale_list_once_the_sources_agree_on_it`.
