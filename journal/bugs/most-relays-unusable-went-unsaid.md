# Nothing said that most relays were unusable

A model that tested the unchanged programs as real processes found it.

## How it showed

`status` said that nothing needed attention while 50 of 58 relays lacked `Valid`.

## Cause

No alert looked at the list's entries.

## Fix

It is a warning when clients can't use over half of the relays that haven't left. During a real network's founding only `Valid` counts, since founders may start late. The rule comes from commit a8558542.

## Tests

`a_list_whose_relays_are_mostly_unusable_needs_attention`.
