# A new host brought back an old policy

A model found it by reading the code.

## How it showed

An agent on a new host could send its onion key ahead with an exit policy that the former host had withdrawn, with a receipt.

## Cause

It took the other fields from the list, which lags receipts that its folder lacks.

## Fix

Nothing goes ahead until a list would show such a receipt. That is one voted after the agent's start, unless the folder has a receipt as new as the entry. If authorities name a revision that it doesn't know, it waits for that too, for at most two rounds.

The cost is that such a relay's new key or address is listed one or two periods later, in a full range.

## Tests

`on_a_new_host_an_onion_key_waits_for_the_document_that_shows_the_last_receipt` and `without_a_receipt_nothing_goes_ahead_on_a_list_from_before_the_start`.
