# A host's number lapsed with its key

Found in two forms: by a model that tested keys on real processes, and by one that reviewed the fix for standby hosts.

## How it showed

- An authority had a newer key that had expired, beside an older one that lasted. After a lost disk it never caught up, and said that all its peers were silent.
- A key was replaced and revoked while the host was stopped. A former host that returned afterwards wasn't told that it had lost the seat, and voted with five peers.

## Cause

Peers keep a number only while its key counts, and answer no lost authority whose number they refuse. The host signed it with its highest serial, whether or not that was good. It also sent it unasked only at a new key or a new link, and only once it had caught up, which at a start comes after both.

## Fix

It signs with the unrevoked key that expires last, and peers take the same number under a key that lasts longer. It sends its number to all peers whenever it has caught up.

## Test

`a_lost_authority_catches_up_beside_a_newer_key_that_has_expired`, `a_number_outlasts_a_newer_key_that_expires_first` and `a_key_that_is_changed_while_the_host_is_stopped_registers_its_number_again`.
