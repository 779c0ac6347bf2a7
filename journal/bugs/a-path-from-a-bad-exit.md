# A path could start at a `BadExit`

Found by a model that reviewed the client.

## How it showed

An app that kept its own guard, as the manual describes, went on using one that had been flagged.

## Cause

`path_from` took any entry.

## Fix

It looks the relay up in the list, and applies the rule for first hops.

## Test

`a_path_from_a_kept_guard_does_not_start_at_a_bad_exit`.

## Cost

An app that passed a relay without `Guard` now gets an error.
