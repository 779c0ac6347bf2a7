# A silent proxy kept a program in Node alive

**Found by** a tester, a model, after [the fix for proxies](node-bypassed-the-programs-proxy.md).

**How it showed.** The program was alive two minutes after `close()`.

**Cause.** The request for a tunnel isn't the client's own, so its socket wasn't unreferenced, and no abort reaches it.

**Fix.** Such a request counts as the client's if it is made in the asynchronous context of one. The server's name alone won't do, since the program may be waiting for its own tunnel there.

**Cost.** On Node 20 that context turns on a hook for every promise of the program, which wasn't measured. A connection whose packets are dropped can't be unreferenced, and lasts until the agent gives it up.

**Tests.** "lets the program end while its proxy is silent" failed first in all four of its cases. It replaces the test that was expected to fail. "keeps the program alive while its own tunnel to the same server is being made" is its control.
