# Faults of Node's disk thread and borrowed `fetch`

**Found by** a tester, a model, in the fixes for [stalls](a-stalled-disk-hung-node-and-a-first-refresh.md) and [proxies](node-bypassed-the-programs-proxy.md).

| It showed | Cause | Fix | Test |
|---|---|---|---|
| With writes of 5 s, each start had new guards | Only syncs were left to the disk's thread, and a save that was given up passed for ended | Writes are left to it too, and first guards aren't given after such a save | The stalled cases of `stores.ts` now stall writes |
| Two clients on a slow disk stored nothing | Each cancelled the other's drafts before its own were synced | A cancelling waits its turn, and ends the save if that has lost | "start together in a stall" |
| Waits of 3.5 s added up | Each call had its own limit | A save has 20 s in all | Only the tester's script |
| A busy program's `refresh` blamed its server | Deadlines ran on while the worker waited | It is tried once more | "was busy for longer than a server may take" |
| A program ended in its own request | HTTP/2 shared the socket that was unreferenced | Such a socket is left alone | "over HTTP/2" |

**Open.** No abort reaches a connection that is still being made, so a silent proxy keeps the program alive. Node also joins its threads at exit, so a hung disk does the same. A program that is busy for seconds at a time is seen by more servers.
