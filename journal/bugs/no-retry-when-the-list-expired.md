# A client stayed silent after its list had expired

Found by a model that tested the client and its libraries on real processes.

## How it showed

With hourly periods, clients without a usable list made no try for up to 1,372 s.

## Cause

The pause was chosen while the list was still usable.

## Fix

It ends at a random time within a minute after the expiry, at the latest.

## Test

`a_client_whose_list_expires_in_a_long_pause_tries_again_within_a_minute`.
