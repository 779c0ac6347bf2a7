# A hole stopped the copying

An archive fills in backwards, by asking for each list's parent. If the archive named with `--also-from` lacked one list, the new one never asked for anything before it, though the manual promised all that it lacked.
An operator who then retired the old archive would have lost that history. A test with two holes waited in vain.

Asking for each missing period would cost every server a request for each, again and again. So `/v1/period/N` also gives the latest earlier period that has a list, and only the named servers are asked that.
