# With `--from`, or as a lone witness, one server lifted the size limit

Found by a model that reviewed the project's records.

## How it showed

Such a server could have a client read 96 MiB, and expand it to the format's limit.

## Cause

With nobody to compare with, the client had no limit of its own.

## Fix

One server is believed up to 32 MiB of text and 8 MiB on the wire, or four times the list held.

## Test

`a_lone_server_is_believed_up_to_eight_mebibytes_and_only_if_no_other_answers`.

## Cost

A first list of well over 100,000 relays needs two sources.
