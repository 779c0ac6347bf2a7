# One cache could choose the list that directory guards were drawn from

Suspected by a model that reviewed the client, and shown by the one that fixed it.

## How it showed

A fallback gave a new client a list that had expired long ago, and named only four caches. They were still the client's guards once it had the current list, in which they had next to no capacity.

## Cause

Guards were drawn from the newest list held, whatever its age or source, and kept for their whole lifetime.

## Fix

Guards that are drawn from an expired list that no second source has confirmed leave as soon as a list is held that was usable when they were drawn.

## Test

`guards_from_an_expired_list_of_one_caches_choice_are_not_kept`.

## Cost

Such a client is seen by up to four more caches.

## What I rejected

Not using those caches at all would strand a client whose only living fallback lags. Doing the same for every expired list would give new guards each time to a client that runs once a week.
