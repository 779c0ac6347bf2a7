# `--leave` said that a relay which had returned was leaving

A model that tested the unchanged programs as real processes found it.

## How it showed

A relay left, and returned at a new address. `--leave` on another machine said that the list already showed it as leaving, and the next list had it running.

## Cause

Each refusal was explained by the list, even after authorities had named a newer revision.

## Fix

It then says that the relay may stay in use, and to give `--address` or to try again after the next list.

## Tests

`a_relay_is_not_said_to_have_left_once_authorities_name_a_newer_revision`.

A farewell that is [signed with the time](../design/asking-the-authorities-for-the-time.md) meets no conflict. So every such refusal now gives that advice, and the test is gone.
