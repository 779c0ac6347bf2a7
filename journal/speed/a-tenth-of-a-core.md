# Caches with a tenth of a core

`caches_with_a_tenth_of_a_core_serve_nine_tenths_of_a_crowd` allows 4,500 of 45,000 clients to give up. Figures are **simulated** on seed 1 of `lasting-overload`, with the client whose [question is a place in a line](../design/a-question-is-a-place-in-a-line.md).

## The roofline

With a whole core the caches spend 225 µs on a client, and at a tenth they have 160. The reply is 77 of those, and [near what the library and the kernel cost](a-cache-that-does-more-with-one-core.md).
The rest goes on reading seven datagrams, of which over three are knocks, and on answering five or six. So no order at the cache can keep up, and only clients that ask less can.

Once datagrams lie unread for a second, clients repeat them and open streams. The link then has no room to spare either: it needs 17 s for the replies, and has 22 before the last client gives up.

## What was tried

| At the cache | Gave up at 0.1 of a core |
|---|---|
| Nothing | 16,803 |
| One connection for 50 steps of reading, and at most two fifths of the time for replies | 16,387 |
| 20 ms of rest after each connection | 12,578 |
| That, and at most a quarter of the time for replies | 11,724 |
| 50 ms of rest, and an eighth; a twentieth | 24,847; 33,774 |
| No answer to a knock while datagrams lie unread, and one connection for 50 steps | 18,006 |
| The same, with 20 ms of rest in place of that | 10,327 |
| Rest only while there is a line and datagrams lie unread, beside the change below | 15,036 |

None was kept. Each leaves over a fifth without a list. A cache that rests serves 50 connections a second, which is too few when a flood of datagrams sends everyone to streams. Silence doubled the datagrams that clients sent.
I had expected that reading first would help, as offers then come in time. But a line that stands still draws more joins and knocks than a late offer does.

## What was kept

Padded questions alone overfill these caches' inbound links, and a full queue drops the longest datagram, which is a question's first part. Only that part drew an offer. So a client whose shorter second part had arrived heard nothing, and asked again.
Now whichever part comes first draws it. At 0.14 of a core 591 gave up in place of 2,656, and at 0.1 it was 14,957. The client changed a little between those runs too.

## A real cache's profile

Four real caches served 8,000 clients, most of them several lists behind, under `perf`. That includes their start, and their building of deltas. The kernel had 31% of the time, the runtime 8%, the allocator 6%, X25519 5% and the scheduler 2%.
No function of ours had over 1%, so nothing was cut. In a simulated `grown`, three fifths of the charged time is for sends, which carry under two datagrams each, since a slow client divides its rate among a dozen caches.
