# A silent HTTPS proxy kept Node alive

**Found by** a tester, a model.

**How it showed.** After `close()`, the program lived until undici gave the TLS handshake up, which takes 10 s.

**Cause.** The agent tells nobody of a socket until its handshake has ended.

**Fix.** The first TLS socket that a client's tunnel causes is unreferenced as it is made.

**Cost.** `tls.connect` is now wrapped in programs that use a proxy, as it was in those that use a mirror.

**Test.** "lets the program end while its proxy answers no TLS handshake", on Node 20 and 26. Both failed first.

## Other handshakes

Node waits for a TCP handshake even on an unreferenced socket, and a mirror's TLS handshake did the same. We first left those, for fear that the program's own requests were queued on the socket. I reasoned that they aren't, since undici counts a connection that is being made as busy. A test showed that they are with `connections: 1`.

So a socket that one of the client's requests has caused is now destroyed if the request is given up during its handshake, unless the program has meanwhile asked the same origin. The tests are "lets the program end while a TCP handshake gets no answer", "lets the program end while a mirror answers no TLS handshake" and "ends no handshake that the program's own request waits for", each on Node 20 and 26.
