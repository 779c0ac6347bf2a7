# Node bypassed the program's proxy

**Found by** a model that tested the unchanged programs.

**How it showed.** A program had a flag send `fetch` through a proxy, and the client connected directly.

**Cause.** The worker was started without the program's flags, and has its own `fetch`.

**Fix.** The worker inherits the flags. If the program's agent for `fetch` differs from the worker's, `open` is refused, and a later change stops the client at its next call.

**Cost.** A program that sets its agent in code must preload it instead.

**Test.** "uses the program's agent, or refuses to work".

**Not solved.** A program that replaces the function `fetch` itself isn't noticed. Making each request on the program's thread would cover that, but its agent would resume TLS sessions.
