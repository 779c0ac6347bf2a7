# A split that nobody sees

**Found by** a model, by reading. It takes more liars than the promises allow.

**How it showed.** A client that holds a twin returns when the servers no longer keep that period's list. It takes a snapshot, and reports nothing. An archive misses a twin that only a cache held, and has replaced.

**Cause.** A client learns of a split from a delta that doesn't fit, or from a `parent` line. A late snapshot has neither, and only hashes that depend on the true list.

**Attempt.** The client kept any list that it left by a long jump, as unconfirmed evidence. The victim then reported the split, and so did a client that held the true list. It was not kept.
Telling them apart takes the log's leaves. A request for one shows a server how long the client was away, and the whole log grows for ever. Clients don't fetch it, and `audit log` does that check for a file of any age.

**No fix for the archive.** A lying cache can answer the archive as an honest one does, and show the twin only to its victim. An honest cache that replaced a twin keeps it, and reports it on its own page.

**Test.** `a_victim_learns_of_a_split_that_the_servers_no_longer_keep` is expected to fail.

**Why a late snapshot can't tell.** Take two chains that differ only in which twin is the true one. A client that holds one twin gets a late snapshot of either chain. The two differ in digests of the history, which it can't compute without the lists between. So it must ask about its own period, which marks it, or all clients must be sent the digests of every period, without end. Sending those of some recent periods only moves the limit. This was reasoned, and not built.

## A second attempt: comparing with the log

A model suggested that the client compare its old list with a piece of the log of fixed size. I built logs of three ages, put a twin at their start, and took the bundles that authorities serve.

| What the client fetches | A month | A year | Five years | It finds the twin | It shows |
|---|---|---|---|---|---|
| The whole log | 51 kB | 630 kB | 3,186 kB | Always | The client to an authority, and that it has been away |
| The last 1,024 leaves | 51 kB | 72 kB | 72 kB | Only after the month | The same |
| The bundle with its period | 18 kB | 18 kB | 18 kB | Not run | Also the absence, to 256 periods, and in plain text |

Caches keep no log, so each of these shows every returning client to an authority, for a fault that takes three liars. None was kept.

My first argument was too strong. The guard has just read the period held in the sealed question, so a second sealed question would show it nothing new, and a proof has a few hundred bytes. But the guard would have to keep the log, or pass the question to an authority. That is a new request for caches and authorities, which the guard that planted the twin could decline as an old release does. It wasn't built.

## A twin that a delta fits

A tester, a model, found that a short absence can do. If the twin differs only in lines that a delta replaces whole, such as the random value, the honest delta fits it. A client that skips the next list sees no `parent` line either. Mirrors aren't affected, by reading, since their deltas go through each list.

The client has nothing to compare: a delta names only its base's period, and the later list's log can't be checked without the lists between. A server could add its base's digest to the sealed answer, and a mismatch could then count as a delta that doesn't fit. That changes the answer's format, and hasn't been tried. `a_victim_learns_of_a_twin_that_differs_only_in_lines_which_a_delta_replaces` is expected to fail.
