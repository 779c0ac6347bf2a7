# An empty token made a client spin

**How it showed.** The client's search over mixes of lies, which takes 3 s, sometimes never ended. It was first seen once and put aside, since the next run passed.

**Cause.** `perf` showed the download's loop turning with no time passing. A counter in that loop then caught it in two runs of three. A lying server had sent a status whose token was all zeros, which also means "not proved". The link's next request stayed due, and only a proved link acts on that.
On a real clock the client would have used a whole core until the link ended.

**Fix.** An empty token is not taken, so a link that is proved stays so.
