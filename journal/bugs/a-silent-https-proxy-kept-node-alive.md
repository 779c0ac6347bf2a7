# A silent HTTPS proxy kept Node alive

**Found by** a tester, a model.

**How it showed.** After `close()`, the program lived until undici gave the TLS handshake up, which takes 10 s.

**Cause.** The agent tells nobody of a socket until its handshake has ended.

**Fix.** The first TLS socket that a client's tunnel causes is unreferenced as it is made.

**Cost.** `tls.connect` is now wrapped in programs that use a proxy, as it was in those that use a mirror.

**Test.** "lets the program end while its proxy answers no TLS handshake", on Node 20 and 26. Both failed first.

## What remains

Node waits for a TCP handshake even on an unreferenced socket. Only destroying the socket would end that, and the program's agent may have queued the program's own requests on it. A mirror's TLS handshake is left alone too, since it can end in HTTP/2, which the program shares. The test is "is expected to fail to let the program end while a TCP handshake gets no answer".
