# A relay that changed its probe port lost `Running`

Found by a model that tested relays' uploads on real processes.

## How it showed

13 of 18 relays that restarted their agents on another port lost `Running`, and then `Stable` and `Guard`.

## Cause

The sweep took an upload only if it had another address, and so went on probing the listed port.

## Fix

A listed entry is probed at the port of its newest certified upload. An upload that returns to the listed address is kept too while an earlier one waits. Making the port part of a finding would have let a dead relay stay `Running` by changing it in each period.

## Test

`a_listed_relay_is_probed_at_the_probe_port_of_its_upload`.
