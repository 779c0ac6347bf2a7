# A misspelt name under `sealing_keys` passed

A model that tested the operator's tools left this as a lead, and another showed it.

## How it showed

A line for `URL identiy` drew no word from `network fingerprint`. Clients then had no identity for that fallback, and could not follow a change of its sealing key.

## Cause

A name was only ever looked up, so one that matched nothing was never seen.

## Fix

`network fingerprint` refuses a name that no server could have. It lists any other that matches no server of the file, since that may be an authority which came by a hand-over. Clients and servers still read such files, because some may have been shipped.

## Test

`a_misspelt_name_among_the_sealing_keys_is_named`.
