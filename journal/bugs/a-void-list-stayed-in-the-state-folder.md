# A void list stayed in the state folder

Found by a model that tested agents and running clients.

## How it showed

After a voiding and one late list, every `fetch` named the same old period, and each start warned of a damaged file.

## Cause

Only earlier periods' files were removed. The bar on naming a stale list is lifted once the folder has no later list, and that went by the files' names.

## Fix

A void list is removed when it is read. A later file counts only if it verifies, since a damaged one had the same effect. Damaged files aren't removed, as one that can't be read may be whole.

## Test

`a_void_or_damaged_list_of_the_future_does_not_keep_an_old_period_named`.

## Cost

While a bar is stored, a save verifies any later file that another client has written.
