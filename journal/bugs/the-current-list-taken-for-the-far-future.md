# The current list was taken for one of the far future

Found by a model that reviewed the client.

## How it showed

A download that outlasted an outage or a sleep refused the list in use.

## Cause

The distance was measured from the period that was wanted when the download began.

## Fix

It is measured from the later of that and the clock's period.

## Test

`the_list_that_ends_an_outage_is_not_taken_for_one_of_the_far_future`, `a_download_that_spans_a_sleep_takes_the_current_list`.
