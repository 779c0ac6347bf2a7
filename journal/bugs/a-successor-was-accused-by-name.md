# A successor that kept a name was accused of its predecessor's lie

Found by a model that tested the operator's tools by the manual.

## How it showed

A thief voted twice. The operator handed the seat to a new identity of the same name, and the critical alert and metric stayed on it for good. `audit proof` also printed the one proof twice.

## Cause

A proof's description had only a name. Two authorities had stored the two votes in different orders.

## Fix

It has the identity key too, and is compared by that. `audit proof` prints that key, and each lie once.

## Test

`a_successor_that_keeps_a_liars_name_is_not_accused`.
