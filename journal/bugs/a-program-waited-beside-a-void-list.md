# A program waited beside a void list

A model saw this by reading, and a test on the client's rig then showed it.

## How it showed

A client gave up its lists of the far future and got the true one. A program that had last seen an earlier one of the void lists called `directory_after` with that period, and wasn't woken until the true lists had passed it.

## Cause

The client noted only the periods of the one or two lists that it held when it gave them up.

## Fix

It notes the latest, and any period up to that one is succeeded by an earlier list in use.

The same reading suspected that the call could return a list that was given up. It can't: it returns only the list in use, and one that is given up is over two periods ahead of the client's time.

## Test

`whoever_waits_after_any_list_of_the_far_future_gets_the_true_one`.
