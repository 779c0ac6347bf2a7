# The client in a browser

The client didn't compile for WebAssembly, and a browser gave a page no reply of a cache. A second client in JavaScript would have had to repeat the codec, the download machine and the rules on guards. So the real one had to run there.

## The seams

| What | On other systems | In WebAssembly | Not chosen, and not built |
|---|---|---|---|
| Time | Tokio's, which the simulations pause | `wasmtimer`, which has the same calls | A trait, which would add a parameter to every type |
| Tasks | Saves have threads | Saves run in the host's turn. The annex's requests now run in the caller's task everywhere | |
| Requests | Hyper on a stream | `fetch`, behind the same `send_on` and `Body` | A transport that parses Hyper's bytes back into a `fetch` |
| Files | `std::fs` | The same names, over eight calls to JavaScript | A second store of keys and values, which would repeat the rules against going back |

All are chosen when compiling, so other systems run the code that they ran before. The standard library's clock and files compile for WebAssembly and fail only when called, so Clippy refuses them there. That found a timeout and a look for a file which I had missed by eye.

## A worker

On the caller's thread in Node, at 50,000 relays, a cold start blocked for 367 ms and a refresh for 255. In a worker, the longest gap of a 1 ms timer on the program's thread is about 10 ms.
It costs a message for each call: a path takes 0.08 ms in place, and 0.2 to 0.4 ms through the worker. A worker also makes `close` simple, and confines a panic.

## Storage

The store works without waiting, and IndexedDB doesn't. So each save is one transaction, which renews a copy, runs the Rust code on it, and writes the changes. Transactions exclude each other across tabs, so that is also the lock.
Web Locks and the origin's private file system exist only on https, and the pages that can reach caches are on http. With the renewal taken out, the test of three tabs fails.

A transaction fails after the client has gone on. My first answer was to save again while refusing the long file. It lost the guards in 3 of 8 runs under a small quota, because Chromium went on counting the aborted list: 72 kB were in use, with nothing of that size stored.
Now all before the first long file commits by itself, which is a state that a kill could also leave. That passed 6 of 6 runs, and each one since.

Node has no file locks, so there the store's drafts alone settle a race between processes. That is only reasoned here; the Rust tests cover a lock that is lost.

## A stream that opens at once

`fetch` shows no handshake, and its stand-in stream reported a connection at once. I took that for harmless. But the machine measured a round trip of nothing, and so took slow guards for dead ones. These are the servers that saw one refresh in Chromium, the same in each of four periods:

| Time to an answer | Before | With no such report, and twice the patience |
|---|---|---|
| 0.1 s | 1 | 1 |
| 0.5 s | 2 | 1 |
| 1 s | 4 | 2 |
| 3 s | 6 | 2 |

The two changes weren't measured apart. A cache's second address is still never tried, since addresses are raced when connecting.

## What servers allow, and what they see

Only downloads allow any origin, so that a page can't read the health of a server behind its visitor's firewall. The headers take 66 bytes, and other clients get them only on replies that a proxy may keep.
The tests fail if any one of the options on cookies, the referrer, the cache or redirections is taken out. A second worker with an opaque origin might hide the page's origin too. That wasn't tried, and it would need a looser content security policy.

## Speed and size

[The manual](../speed/what-the-other-parts-cost.md#javascript) has the times. I expected decoding to be the gap, but a cold start takes only 0.13 to 0.26 s more than the command's. The worst gap is the package itself, which is larger than a snapshot of 8,000 relays.
These are medians of three periods in Chromium, at 50,000 relays. The first row is from before mirrors and imports were added, so it understates its size.

| Build | WebAssembly, kB | With gzip | Cold start, ms | Refresh, ms |
|---|---|---|---|---|
| `opt-level = 3` | 2,979 | 1,063 | 692 | 198 |
| `"s"`, but 3 for the format, the codec and SHA-2 | 2,356 | 911 | 675 | 203 |
| That, with `wasm-opt -Oz`. Not worth a tool | 2,185 | 897 | | |
| `"s"` with SIMD | 2,248 | 874 | 644 | 207 |
| `"z"` with SIMD. Chosen | 2,090 | 819 | 676 | 208 |

The rest is spread thin. In the second build, sorting had 202 kB, B-trees 101, and reading the network file and the options about 200.
SHA-256 is a fifth of a refresh, since WebAssembly lacks the processor's instructions for it. The browser's own would have to be awaited, and given the whole text at once.
