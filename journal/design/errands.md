# A client whose list has expired sends its guard on an errand

## The problem

An app that fetches only through the network needs a path for each fetch, and promise 5 gives none from an expired list. A Python client behind such a proxy
followed five lists, slept for six periods, and then failed 204 connections in a row. After four hours asleep it had to show its address to a cache.

## The options

All were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| Tolerate an expired list for days, as Tor and Arti do | It breaks promise 5, and only moves the limit |
| Three hops from the expired list, for directory requests only | A cache can choose among all expired lists, and so among their middles and exits. Those hops would learn the list's period, which marks the client. In a map they have no proofs for it |
| Make every guard a cache, as Tor does | Every guard would hold a week of deltas, and learn the period held |
| **One hop: the stored guard connects to the directory server** | The server sees which relay is some client's guard |

The guard has seen the client's address anyway, and the download is built to distrust its path: questions are sealed to the server, and lists are signed. So the rule is that
**the guard on an errand is trusted with no more than the path of a client that connects directly.**

## What keeps other traffic off it

An app can't ask for an errand. The client makes one as it opens a connection to a directory server, and it is good only while all of these hold:

1. The client is still opening that connection. Otherwise an attacker could list a cache at its web server, lure a browser there, and have a careless proxy show it the user's guard.
2. The network file or the list held names that server. Mirrors don't count: a guard that connected to CDNs would be an open proxy, and an app's own mirror would tell the guard which app it is.
3. No list is usable. With one, the router builds an ordinary circuit.

An errand gives no `Directory`, `LeanEntry`, `Path` or `Target`, so no call that chooses a path or checks a hop takes anything from it. It names only first hops. In Rust it names the server only to a router that has shown the key which the guard authenticated with.
The guard's router has its own list, and connects only to the servers in that.

## Which guard

The stored ones, in their order, as the last list that was in use shows them. None is drawn, since a cache may have picked an expired list for its guards. So a client that has never had a usable list has no errands.

A cache could send another expired list, in which the first guards are down, to steer the client to a later one. So the order is fixed at the first errand, and kept until a usable list comes.
It is stored, and so are the guards that were passed over: see [the bug](../bugs/errands-forgot-at-each-start.md).

A guard may take errands and carry nothing. If a download ends without a list, and servers haven't denied that there is one, the guards that it went through are passed over. After three, the first has its turn again.
Without that limit, an outage of all servers would show each sleeper to all 16. A guard that was never reached isn't passed over, so a phone without a signal stays with its first.

## The guard's key

In a whole list the key is there, and is checked. A map has none, and a relay keeps its proofs for only six lists.

| Option for maps | Against it |
|---|---|
| Relays keep proofs for months, and the client names its old period | That period is what sealing hides. It would link the client's last address to its new one, for the guard and for whoever reads the handshake |
| Store the key from the guard's last proof | Only a guard that was contacted has one. The path breaks that one, and answers for the next. A change of key would drive the client from its guard |
| The guard sends the present header, signatures and its proof | Without the present map that shows only that some relay answers, unless the id is pinned. The same attack applies |
| **Name the present period as every client does, and take whoever answers at the address** | An impostor can play the guard for one download |

By the rule above an impostor gains little: it has the client's address from the connection, before any check could fail. Clients of whole lists act alike where relays prove their keys, or a guard could tell them apart with a false key.

## What each can learn or do

| Who | Learns | Can | Can't |
|---|---|---|---|
| A cache, a fallback or an authority | The guard's address, the period held, and the time | Refuse, stall, or send an expired list. The client then asks others, as ever | See the client's address, have a guard drawn, or have one passed over while other servers deliver |
| The guard | The client's address, that it has no usable list, which servers it asks, and from the reply's length about how long it slept | Withhold, until it is passed over. Let only some servers through. Read and forge what is said to a server without a key, to which no old period is named | Read a sealed question, forge a list, or get any other traffic |
| A guard and a cache together | The client's address and the period held, as a cache does of a direct client | Keep the client without a list, if they can forge or supply three denials | Make it use an expired or false list |
| An impostor at the guard's address, or the path | With listed keys, only that the client connected. With key proofs, what the guard learns | Drive the errand to the next stored guard. With key proofs, what the guard can | Have a guard drawn or pinned, or get an ordinary circuit |
| Two lying authorities | What a cache does | What a cache can. They can't sign a list, so they can't put a server or a guard into one | |
| Three guards that all withhold | | Keep the client without a list. The app can still import one, or open a client with another transport | |

A guard that has been sanctioned during the sleep gets the errand too. The client can't know, and that guard has seen it before.

[Later fixes](../bugs/errands-could-fail-for-good.md) loosened the check of the key, the limit of three guards, and the rule that no list be usable.

## Measured

The example router slept for 202 periods of 2 s with a whole list, and for 203 with a map, on a test network of five relays. `connect --unseen` then fetched the list, built a circuit and got its page in 1.4 s and 1.8 s under `strace`.
That showed 2 and 3 connections, all to the guard from before the sleep, and no datagram socket. The stored guards were unchanged. The manual's commands for obfs4 were run on loopback, and brought a list.
