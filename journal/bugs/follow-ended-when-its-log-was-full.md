# `follow` ended when its standard output was full

Found by a model that tested clients and connectors on real processes.

## How it showed

It exited at the next list, and `--out` stayed after it had expired.

## Cause

A failure to print the line about a list was fatal.

## Fix

It is a warning.

## Test

`follow_goes_on_when_its_standard_output_is_full`.
