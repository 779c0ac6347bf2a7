# Node resumed TLS sessions

**Found by** two models that tested the unchanged package.

**How it showed.** A mirror logged a client's later visits as resumed, and so could link them.

**Cause.** Node's `fetch` keeps sessions.

**Fix.** `tls.connect` is wrapped, and drops any session that it is given for a mirror's host. That holds through the program's proxy too.

**Cost.** Each connection takes a full handshake.

**Test.** "resumes no TLS session from Node".

**What failed.** Emptying `TLSSocket.prototype.setSession` changed nothing in Node 20.
