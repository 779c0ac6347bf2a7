# A sanction by a family's id or an onion key named nobody

Found by a model that tested the operator's tools, as a lead from reading the code.

## How it showed

`reject` and `bad_exits` took the id of a family key, or an onion key, without complaint. Neither matched a relay.

## Cause

Families were matched by whole key, though keys with one id are one family. An onion key has the same form as any other key.

## Fix

Every key in a list is now kept as its id, and held against both a relay's identity and its family. An onion key that misses a listed relay raises an alert, and the log gives the id to use.

Matching onion keys would be a hole: a bad relay can state an honest one's, and so turn its own sanction on that relay. The document's `FAMILY` column is the id of the first member, and must go on naming that relay alone.

## Test

`a_sanction_on_the_id_of_a_family_key_holds_for_its_relays` and `a_sanction_on_an_onion_key_hits_nobody_and_is_reported_with_the_id_to_use`.
