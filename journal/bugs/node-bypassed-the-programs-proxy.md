# Node bypassed the program's proxy

**Found by** a model that tested the unchanged programs.

**How it showed.** A program had a flag send `fetch` through a proxy, and the client connected directly.

**Cause.** The worker was started without the program's flags, and has its own `fetch`.

**What failed.** The first fix gave the worker the program's flags, and refused to work if the two threads' agents looked different. A tester, a model, broke it both ways. A mere import of `undici` was refused, and a preload that listened on a port or changed folder killed the worker. An agent that was replaced by another of its kind looked the same, and a replaced `fetch` wasn't noticed. No description of an agent can say where it connects.

**Fix.** The program's thread makes each request with its own `fetch`, and hands the body over piece by piece. The worker gets no flags. Three things had come free with the worker's own agent, and now take code:

- `tls.connect` drops stored sessions for mirrors' hosts.
- The socket of a client's request is unreferenced, through undici's diagnostics channel, so a held poll doesn't keep a program alive.
- The worker waits until the program's thread has seen a request. Otherwise a busy program would look like a row of silent servers.

**Cost.** Bodies pass through the program's thread. A connection that is still being made keeps the program alive until undici gives it up, and so does a request of a `fetch` that isn't undici's.

**Test.** `programs.ts`. Six of its nine tests failed with the first fix. The others keep what that one had.
