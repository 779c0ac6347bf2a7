# Capabilities kept a relay out of the first list

A model that tested the unchanged programs as real processes found it.

## How it showed

Before genesis, all nine told an agent with `--capabilities` that they weren't ready, and the first list lacked it.

## Cause

Authorities take capabilities only on a list that allows them. The agent left them out only on a list that doesn't.

## Fix

After a failure with no list at hand, it asks the authorities for their newest period. If a quorum has none, it leaves them out until a list comes. The clock wouldn't do, since a first list can be late. A new refusal was begun and dropped, since earlier authorities don't give it.

## Tests

`before_the_first_list_a_relay_is_uploaded_without_its_second_key`.
