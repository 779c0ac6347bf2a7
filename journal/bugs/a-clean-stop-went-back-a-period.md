# A clean stop went back a period

Found by a model that tested the client and its libraries on real processes.

## How it showed

Apps and `follow --out` that were stopped just after a stale list came started again on the list before it.

## Cause

The list was in use during the rest of the download, and saved only at its end.

## Fix

The same as in [Guards were used before they were stored](guards-used-before-they-were-stored.md).

## Test

`a_list_and_its_guards_are_stored_before_a_program_gets_them`.
