# What a panic may cost

## The problem

Release builds check overflows, so any sum on a peer's number is a possible panic. A review of release 0.6 found none, and testers then found [one that stopped every server](../bugs/a-huge-period-stopped-a-server.md), and [an assertion that ended the client](../bugs/a-late-404-crashed-the-client.md). So we want both fewer panics, and a small price for one that is missed.

## The price

| Where | It costs |
|---|---|
| One datagram, pull or connection of a server | That request |
| A build of a reply, or a job for the disk | Those who wait for it |
| A link of a download, the machine over one event, or the decoding of an update | That source, which is named with the panic's message |
| Anywhere else in a download | That download |
| An authority's prober, monitor or fetching, or a cache's follower | A second, after which it starts again |
| Under a lock that all requests share, or in the protocol | The process, since its state can't be trusted |

The datagram loop was already started again after a panic. That was the wrong unit: it dropped every transfer and token, and its pause let five datagrams a second keep a server down.

A client's panic is an `Offence::Wrong`, and not a new variant, since programs match on that public type. The lab so counts it as wrong too. In WebAssembly a panic can't be caught.

## The search

| Tool | Result |
|---|---|
| Clippy's `arithmetic_side_effects`, `indexing_slicing` and `string_slice` | They name 1,863 lines. A model went through those of the server, the cache, `fetch` and `net`, most of those of the authority, the monitor, the archive, the agent and the client, and elsewhere those on periods, heights and revisions. It opened the doubtful ones. It found no other that a peer can reach. Most lines of the download's machine, the codec and the protocol were left to the fuzzers. Denying the lints would need an exception on nearly every line, so they are off |
| Fuzzing a whole server and a whole download | See below |

The parsers' fuzzers can't find either bug: one is behind a well-formed request, and the other needs a silence between two replies. So `crates/server/tests/fuzzing` draws well-formed requests with extreme fields, and puts a liar who has the server's key between a real server and a real download. Virtual time makes silences free. It needs no coverage feedback, so it runs among the ordinary tests.

With the two bugs put back, each was found within the eight usual seeds. With the fixes, 4,800 more seeds of each test of a download found nothing. Nor did 800 of each test of a server, and a further run of each that was ended after 35 minutes on a busy machine. A seed is 150 strangers' visits, or 12 downloads.

A caught panic passes an ordinary test, so those tests count panics with a hook.
