# Guards were used before they were stored

Found by a model that tested the client and its libraries on real processes.

## How it showed

A short-lived app had another first hop at its second start in 36 of 200 new folders, and at every start while its list was stale.

## Cause

Path guards were drawn, and waiters woken, in the middle of a download. They were saved at its end, which a closed client never reached.

## Fix

One function in `saving.rs` now brings lists and guards into use. It reads the folder under a lock, draws, writes, and only then shows the result. It starts as soon as a list is verified, and runs to its end even if the download is dropped. `build` calls it too, for a list that is shipped with the app.

Saving in `lanternway_close`, as was first proposed, would not have covered a kill or the Rust library. Saving on the download's own thread was simpler, but a slow disk would then have held up the app's other tasks.

## Test

`a_list_and_its_guards_are_stored_before_a_program_gets_them`, `guards_drawn_from_a_shipped_list_are_stored_without_a_refresh`.

## Cost

An app gets a list only after its file is synced. That wait was not timed.
