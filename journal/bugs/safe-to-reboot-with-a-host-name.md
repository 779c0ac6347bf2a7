# "Safe to reboot" did not check a host name

A tester, a model, found that the advice passed a `listen` of `0.0.0.0:P` beside a `peer_listen` of `localhost:P`. Such an authority doesn't start. Another noted that `[::ffff:127.0.0.1]` passed too.

## Cause

The check of a changed configuration skipped every host name, since a lookup could hold up the reading of revocations. So it also passed a name that doesn't exist, and a name at a port that is taken.

## Fix

While the two settings differ from those in use, a task beside the polls looks them up as a start would. The check goes by those addresses, and no reboot is safe until it has them. An IPv4 address is the same in either spelling.
The cost is a warning until the first lookup has ended, and again whenever one fails.

## Tests

`a_changed_folder_or_port_that_a_start_could_not_use_is_named` and `an_ipv4_address_is_the_same_when_it_is_spelled_as_ipv6` failed first.
