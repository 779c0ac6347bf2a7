# Two liars set a client with a slow clock back

Overtaken: now [only the authorities settle the time](only-the-authorities-settle-the-time.md).

Found by a model that reviewed the client.

## How it showed

The client dropped its list for one that had expired 20 hours before. Two liars and one authority that was cut off also kept `fetch` from the list.

## Cause

Three witnesses were heard, and two of three decided.

## Fix

The way back needs more witnesses than `liars`. Four authorities must deny a list. Where both sides of a poll could be all liars, the authorities are asked too. Without that, the higher threshold would have let one lying fallback of three keep a client on a list of the far future.

## Test

`two_lying_authorities_do_not_set_a_client_with_a_slow_clock_back`, `two_lying_authorities_and_one_that_is_cut_off_do_not_keep_fetch_from_the_list`, `two_lying_fallbacks_of_three_do_not_set_a_client_with_a_slow_clock_back`, `two_liars_do_not_keep_a_client_with_a_right_clock_on_a_list_of_the_far_future`.

## Cost

In an outage, a client without enough fallbacks asks four authorities in place of three. A disputed clock shows a client to up to eight, once a period.
