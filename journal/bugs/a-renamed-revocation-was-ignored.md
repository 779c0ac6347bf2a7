# A revocation under a slightly different name was ignored

Found by a model that tested the operator's tools by the manual.

## How it showed

Operators saved a revocation that they had been sent as `revocation-N (1).toml`, or under five other likely names. The stolen key stayed good, and nothing mentioned the file.

## Cause

The key folder's reader passed over every name that wasn't exactly a prefix, a number and a suffix.

## Fix

A file with the word in its name is read as a revocation, since it proves itself. The siblings are signing keys and retired sealing keys, which are also copied by hand. Somebody may have put such a key aside on purpose, so a near name raises an alert and isn't used.

## Test

`a_revocation_is_taken_up_under_the_names_that_people_give_it`, `a_key_under_a_name_that_is_not_read_is_reported`.

A model that tested this fix found two faults in it. I had given the alert the name of the check for a key folder that takes no writes, so each cleared the other five times a second. And a revocation that had been put aside as `revocation-N.toml.disabled` was published for good. The alert now has a name of its own, and only a name that ends in `.toml` or `.txt` is read. Any other raises that alert.
