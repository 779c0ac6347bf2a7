# An expired list's keys overruled a newer network file

Found by a model that reviewed the client.

## How it showed

Once every witness's key had changed, the client got nothing until its folder was wiped.

## Cause

The list's key always replaced the file's.

## Fix

If a witness can't read a question and the list has expired, it is asked once under the file's key. That key may be the older one, and stolen, so the question names no period.

## Test

`the_keys_of_a_long_expired_list_do_not_overrule_a_newer_network_file`.
