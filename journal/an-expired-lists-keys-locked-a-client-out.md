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

Such a server is now asked for a snapshot in plain text, as a new client would ask it, with no period named. So is a stock web server that has taken its place. A listed cache that is only a guard, a server with a key in the file, and any server while the list is usable, are still asked only under seal.

The tests are `a_server_that_a_new_client_asks_in_plain_text_is_asked_so_once_the_list_has_expired` and `a_server_with_a_key_in_the_network_file_is_never_asked_in_plain_text`.

The cost is that the path can forge the refusal. It then learns that the client's list has expired, and can do to it what it can do to a new client. Such a client also gets no list from that server until its own has expired.
