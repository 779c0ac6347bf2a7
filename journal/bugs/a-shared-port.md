# Another program can share a server's port

A tester, a model, suspected it, since [the two queues of connections](servers-waited-to-be-accepted.md) need `SO_REUSEPORT`.

| Who | Result |
|---|---|
| A second server, or a server that starts after any other listener | Refused |
| A later program that doesn't ask to share | Refused |
| A later program of the same user that asks to share | It binds. At the same address it gets no connection. At a narrower one it would get that address's |

**Fixed.** Such a program did get connections between the server's `listen` and the start of its serving, since the rule that steers them was attached only then. It is now attached at once. `a_later_program_at_its_address_gets_none_of_its_connections` failed in one of two runs before.

**Tried.** On Linux 7.3 I cleared the option on both sockets after `listen`, and also held a third socket on the port with no option set. The later program bound in both trials, at the wildcard address and at a narrower one. Only giving up the second queue would refuse it, and a crowd would then keep caches from an authority again.
`a_later_program_that_asks_to_share_the_port_is_refused` is expected to fail.

**Tried again.** The kernel skips its search for conflicts while the port's last socket asked to share, which is why those trials failed. So I held a fourth socket whose options are cleared after the listening has begun, and then bound and closed one more, without the option, at an address that the server doesn't cover.

| The server's address | That last bind | A later program |
|---|---|---|
| `127.0.0.1` | At `127.0.0.9` | Refused |
| `0.0.0.0` | At `::1` | Refused |
| `[::]` | Fails in both families, since no address is free | Binds |

The packages listen at `[::]`, so this wasn't kept. It would stop only mistakes anyway: a program of the same user can end the server, or read its keys. The packages give each server a user of its own.

**A third trial** was for `[::]`. After the listening had begun, I bound a socket at one mapped IPv4 address, so that the kernel would skip its search only for that address, and then cleared the listeners' options. The later program bound at all four addresses that I tried, also with separate listeners for the two families.
