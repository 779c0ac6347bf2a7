# Connections starved the line

A model found in [a simulated overload](a-refusal-tells-the-line.md#a-lasting-overload) that service collapsed once caches were short of processor time. The fix and its two unit tests come from a8558542.

**Cause.** A client whose datagram lies unread opens a stream, and turning that away costs nearly as much as a reply. So the line stood still, and its clients opened streams too.

**Fix.** If 16 connections in a row were already waiting, and replies wait while the link is unused, a server stops accepting for as long as its short replies need. That rest is at most seven times as long as the row took, and at most a second.

These are the clients, of 45,000, that gave up in `lasting-overload`. The runs are simulated, on seed 1, and weren't repeated on real sockets.

| Each cache's share of a core | Before | After |
|---|---|---|
| 0.06 | 39,370 | 17,963 |
| 0.1 | 25,430 | 12,749 |
| 0.15 | 4 | 4 |

**Cost.** Relays and other servers wait through those rests too. The notes of a8558542 report a like gain on real sockets in a deep overload, but more clients giving up in most runs of a milder one.

**Tests.** `caches_that_are_short_of_processor_time_still_serve_half_of_a_crowd` shows the gain. The fix is partial, so `caches_with_a_tenth_of_a_core_serve_nine_tenths_of_a_crowd` is expected to fail.
