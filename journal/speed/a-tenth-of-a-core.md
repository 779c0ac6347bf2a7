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

## Later: the collapse was all streams

Every attempt above changed how the cache shares out its time. I first asked what the clients' behaviour costs, by switching parts of it off. With no streams at all, only 2,448 gave up, where 16,707 had.
So the processor was enough for the datagrams. Three things fed each other:

1. A full receive buffer holds 1,500 questions, which a tenth of a core reads in most of a second. So *every* offer came after the client's patience, and every client opened a stream.
2. The client closed that stream when its offer came. The cache took that for a peer that still reads, opened the question and sent the delta. A fifth of all bytes went unread.
3. Clients that had a place went on knocking at their silent guards, and took the reads that newcomers needed.

| Change, each on top of those before it | Gave up | Without it, at that point |
|---|---|---|
| None | 16,707 | |
| After 30 ms of full reads, newcomers' sockets keep only a few datagrams until the port runs dry | 10,477 | |
| While replies queue, a question whose sender has closed isn't opened | 8,860 | Alone it gives 15,820 |
| A client with a place doesn't repeat to a server that has never answered | 5,125 | |
| A close also gives up the place of a reply that waits | 4,324 | Without the client's change, 8,537 |
| A crowd's connection makes way for a step whenever replies queue | 2,676 | |
| The client repeats again from halfway to its turn, so that it still finds a guard that comes back | **3,131** | Two tests of the client fail |

Narrow buffers take in as many datagrams as deep ones, since the reader is the limit. The kernel drops the rest for nothing, and the answers are fresh. A burst that is read within 30 ms still has the deep ones.
Joins and pulls have other sockets, which stay deep.

| Also tried, beside the first five | Gave up | |
|---|---|---|
| Half the buffer, after 10 ms | 4,671 | No gain |
| 3 or 10 ms of rest after each connection; one connection for two or four steps | 3,439, 3,301; 3,272, 3,558 | They leave streams too little under a flood of datagrams |
| A quarter of the time for replies, at most | 11,470 | The link stands idle |
| A knock in place of a padded question after one silent guard | 3,575 | It costs a round trip whenever a guard is dead |
| A second place only to save two thirds | 3,899 | Within the client's other trade-offs |

I had guessed that resting between connections would do with narrow buffers alone. It made things worse (14,835 against 10,533), because the connections that were accepted late had all been left, and each still drew its delta.

**A client still costs these caches 233 µs,** and 218 with a whole core, so the 160 that would keep pace with the arrivals is missed. It no longer has to be met: the line holds them, and the link is what is full.
A reply is 77 µs. The rest is 6.5 datagrams in and 5.7 short ones out, and only a client that hears fewer guards would send fewer. That is what bounds the cost of a false line, so it stays.

**With a whole core about 1,300 to 1,500 still give up,** and the links are full for all 22 s. The replies with their headers need about 20 s of those, and offers and confirmations the rest.
Taking no second place gave 1,089, and all three of the client's savings together 908. Nobody would give up only if the six lines ended within a few tenths of a second of each other.

## On real sockets

The whole of `lasting-overload` ran on 16 idle cores, with eight generators, on seeds 73101 to 73103. No run was void. The first seed's delta is a fifth longer than the others'.

| Each cache's share of a core | Gave up at 410ea8b9 | At ed1230c9 |
|---|---|---|
| 0.1 | 26,504; 16,605; 16,263 | 11,481; 6,341; 5,552 |
| 0.06 | 35,409; 34,669; 33,453 | 27,485; 25,653; 22,768 |

So the gain is real, but smaller than the simulated one, and nine tenths are not served here. At 0.06 the links are still two thirds idle. That wasn't profiled.
