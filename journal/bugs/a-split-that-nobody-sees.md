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

The client had nothing to compare: a delta names only its base's period, and the later list's log can't be checked without the lists between.

| Option | Verdict |
|---|---|
| Make the delta depend on the base's digest | By reading, the format has no way to say that which a decoder of release 0.6 would take |
| Put the digest in the question | The server would learn at once that this client is a victim |
| Take the list, and warn on the first server's word | Any guard could raise a false alarm at all of its clients |
| **The answer names the base, for one who asks** | Chosen. A mismatch counts as a delta that doesn't fit, so it takes three authorities to confirm it, as before |

**Tests.** `a_victim_learns_of_a_twin_that_differs_only_in_lines_which_a_delta_replaces` was expected to fail, and passes. `a_twin_that_the_delta_fits_is_found_by_datagram_and_on_a_stream` has real servers, and `every_kind_of_delta_names_its_base_and_only_to_one_who_asks` covers maps, goals and two steps.

**Cost.** An answer with a lag over 1 has 32 bytes more, which shows the path that both ends are newer than release 0.6. The lab's herd doesn't ask for them. A victim of such a twin now needs a snapshot, as other victims do.

**What remains.** No base is named by a server of release 0.6, by one whose key is unknown, or to a client whose slow clock makes it think that it has missed no list. Such a twin then goes unseen (`a_victim_learns_of_such_a_twin_from_servers_that_name_no_base` is expected to fail). A liar can leave it out too, but could already make a delta from the twin.
