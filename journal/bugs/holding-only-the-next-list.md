# A client that held only the next list never fetched the one in use

Found by a model that tested the client and its libraries on real processes.

## How it showed

After damage, an emptied folder or a fast clock, `fetch` failed until the top of the period, and blamed a right clock.

## Cause

Holding a list shut out all earlier ones, whether or not it had ever been in use.

## Fix

A list that is stored ahead gets an empty file `document-N.unused`, which goes when it comes into use. While that is there, the client fetches the parent that the list names by digest. A list that has expired unused no longer takes the place of the one before. The message doesn't blame a clock that servers have checked.

Fetching the parent without such a mark would have let a clock that is set back bring an earlier list into use. A kept base could already do that at a start, and no longer can.

## Test

`a_client_that_holds_only_the_next_list_fetches_the_one_in_use`, `a_list_that_had_expired_by_a_fast_clock_does_not_hide_the_one_in_use`, `the_list_before_one_that_has_been_in_use_is_not_fetched_again`, `a_list_that_is_kept_as_a_base_does_not_come_back_when_the_clock_is_set_back`.

## Cost

The parent comes as a snapshot. A clock that is less than a period slow can cost one such download in vain for each process.
