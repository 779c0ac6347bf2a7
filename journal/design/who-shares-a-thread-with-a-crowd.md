# Who shares a thread with a crowd

## Other servers

[An order of replies](../bugs/deadlines-waited-behind-refusals.md) put new lists first, and an authority that was short of processor time still served them seconds late, even with a short accept queue. That was unexplained.

The order covers only turns on the link. A follower's long poll is also a task, and when it wakes it goes to the back of the runtime's queue, behind every client's connection that is ready. It does so at each step of its reply.
A test with 400 ready strangers shows it: all 400 went first.

| Option | Result |
|---|---|
| Accept on the crowd's thread, and run servers' connections on another | Built first. All 400 still went first, since accepting is a task in that queue too |
| **A thread with its own listener and table** | Kept, for authorities. The kernel already sorted servers' connections to a second socket |
| A lower priority for the crowd's thread | Not built. That thread also takes relays' uploads, and would yield to every other program on the host |

The link's scheduler is still shared. A reply that has to wait for the link is released by the crowd's thread, between two of its steps. Datagrams, and anyone who isn't a known server, still share that thread.

**The scenario doesn't show the gain.** `late-list-catching-up` ran once with each build at each of two sizes, with 1,300 relays, and with all its processes on three cores. These are the seconds from signing until the last authority served, for the late list and the next:

| Size | Before | After |
|---|---|---|
| A third | 0.9, 0.14 | 0.4, 0.17 |
| Whole | 1.2, 1.4 | 1.8, 1.5 |

All four runs were void. At the whole size the generators were 2 to 6 s late and left no full record, and the signing itself was slow: the next list took 1.2 s before and 6.9 s after. So those can't judge the change. It needs authorities with cores of their own.

## Monitoring

Health checks and metrics shared the public port's thread, its table of connections and a limit of 20 requests a second. `private_listen` has none of those. An authority that can't bind it raises an alert and goes on, as the vote matters more.

## Proxies

Behind nginx an authority took all askers for one, so one busy reader made the operator's scrapes fail. With `proxies`, every limit goes by the forwarded address, and so do the link's shares.

Believing any proxy on loopback would need no setting. But stock nginx passes a stranger's `X-Forwarded-For` on, and so does a plain TCP forwarder. A stranger could then spend any range's budget for uploads, or pass for a relay's own host. So the default believes nobody.
The table of connections still goes by the proxy's address.
