# A client read 2 MB for a delta of 2 kB

Found by a model that compared the tests with their earlier forms.

## How it showed

One guard announced 2 MiB, and the client read it all before it took another guard's delta. Two tests had been given a shorter list, so that the size limit hid this.

## Cause

Since deltas come in blocks, the first offer was taken up at once whatever its length.

## Fix

An update that is 64 times as long as the lag leads one to expect waits until the other guards have had their time to answer.

## Test

`an_endless_delta_is_not_read_while_another_cache_may_do_better` and `each_kind_of_bad_guard_is_left_within_about_a_second_and_asked_second_from_then_on`, in their old forms.

## Cost

A true update of over 336 kB for one period starts three round trips later.
