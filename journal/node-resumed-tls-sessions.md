# Node resumed TLS sessions

**Found by** two models that tested the unchanged package.

**How it showed.** A mirror logged a client's later visits as resumed, and so could link them.

**Cause.** Node's `fetch` keeps sessions.

**Fix.** The worker's own copy of `tls.connect` drops any session that it is given.

**Cost.** Each connection takes a full handshake.

**Test.** "resumes no TLS session from Node".

**What failed.** Emptying `TLSSocket.prototype.setSession` changed nothing in Node 20.
