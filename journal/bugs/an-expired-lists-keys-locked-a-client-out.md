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

## A server with no key in the network file

Found by a model that tested the client on real processes. A cache made a new sealing key. A client that named it with `--from`, or as a fallback without keys, never got a list again, while a new state folder got one at once. The fix above had no other key to move to.

One fix asked such a server for a snapshot in plain text, with no period named, as a new client would. The next tester forged the refusal from the path, and then [found the exact period held](a-plain-answer-finds-the-period-held.md) in three or four tries.
So that fix was taken back, since privacy goes before a wait.
That leak has since been closed, and the same fix is back. Its cost is that the path can learn that a client's list has expired.

`a_server_that_a_new_client_asks_in_plain_text_is_asked_so_once_the_list_has_expired` failed without it.
