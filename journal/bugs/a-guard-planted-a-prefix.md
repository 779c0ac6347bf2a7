# A guard could plant a prefix, and read it back

Found by a model that reviewed the client.

## How it showed

It sent half of an update of its own making and hung up. `partial` stayed, though another guard answered.

## Cause

The prefix was judged only while its offer was alive, never at the end, and "unchanged" didn't count as an answer.

## Fix

The download remembers who described the prefix, whatever becomes of them or their offer, and judges it after every step (`machine/resumption.rs`).

## Test

`a_guard_that_hangs_up_leaves_no_prefix_of_its_own_to_read_back`.
