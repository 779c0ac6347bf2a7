# A paused client overwrote another's path guards

Found by a model that tested the client on real processes.

## How it showed

Two apps shared a state folder. One was paused for over three seconds in the save that drew its guards. The other took the lock away, and drew, stored and used guards. The first then replaced them, and the other changed its first hop.

## Cause

The save trusted a lock that can be taken away, and made its draft after it had read the file.

## Fix

A save makes its draft, cancels all others, and then checks that `guards` is still as it was read. If not, or if its own draft is cancelled, it drops what it drew and starts again. Asking whether the lock is still held would not do: a pause can follow the question, and some folders have no lock.

## Test

`a_client_that_is_paused_in_a_save_takes_the_guards_that_another_stored_meanwhile`.

## Cost

Each write of guards reads the file once more. A client that is overtaken three times in a row reports that it couldn't save, and uses its own guards until the next save. A client of release 0.3 in the same folder makes no such check.
