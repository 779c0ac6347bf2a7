# The order to go on was taken and then dropped

Found by a model that tested the fix for lost disks on real processes.

## How it showed

A host with empty folders got `go-on` before any peer had reached it. The command exited with 0, and the authority later waited all the same.

## Cause

The order counted only for an authority that knew it was lost, and each new start of catching up forgot it.

## Fix

It now lasts until the authority has caught up, or stops.

## Test

`the_order_to_go_on_holds_though_it_finds_out_only_later_that_it_is_lost`.
