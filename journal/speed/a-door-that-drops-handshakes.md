# A door that drops handshakes

When clients came at 3.3 times what the links carry, over half had no list after a minute. This is the server's part of the cure, which has to work with clients of release 0.6.

Figures are **simulated** unless they say *sockets*. The load is `three-times-the-links`, shrunk six times, on seed 1, with clients of 0.6: 15,000 of them, and a floor of 24.9 s. Trials ran with links' queues cut to the 100 ms that they have at full size.
[The tracing patch](door/trace.patch) does that, and counts packets by kind.

## Where the bytes went

| MB that the caches sent | Before | With the door | And with calmer clients |
|---|---|---|---|
| Replies that were read, with their headers | 35.5, for 62% of the clients | 46.0 | 44.9 |
| Datagrams of replies to clients that had left | 12.9 | 0.9 | 0.8 |
| Handshakes, acknowledgements, heads and closes | 29.2 | 1.4 | 1.4 |
| Offers | 4.1 | 6.9 | 4.3 |
| "Busy" | 5.3 | 0 | 0 |
| Confirmations of places | 1.6 | 0.8 | 0.8 |

The first row counts all bodies on streams as read. The first column is from the simulator before its two repairs, below.

**The inbound link dies first.** Padded questions are three times what it carries. Then come the requests of connections whose handshakes were answered, which a closed socket goes on sending.
Heads of refusals go ahead of the line, so promises slip, clients take second places, and both are answered. Once the line is full, each "busy" draws a stream and sends its client on to the authorities.

**The roofline.** The floor is 37 s of the links, less the 12 s in which clients come. A client hears its four guards, so offers and a confirmation add 3.5 s. Connections add 1.1 s, and the scheduler's headroom of 3% as much.
That is 30.6 s, or 1.23 floors. Only a client that hears fewer guards could go below it.

## What each change gains

| Change | Never served | p99, s |
|---|---|---|
| None, with queues of 300 ms | 2,342 | |
| A line of a minute, in place of half: a place is the cheapest refusal | 403 | |
| Handshakes dropped by lot, down to 4% of the link | 204 | |
| Both | 0 | 33.3 |
| **Both, with more room for streams, as kept** | **0** | **35.0** |
| That with calmer clients, on seeds 5101 to 5103, shrunk three times | 0 | 1.26, 1.31 and 1.22 floors |

| *Sockets,* seed 21, five busy cores, floor 24.8 s | Never served | p99, s | Goodput |
|---|---|---|---|
| nginx, with clients of 0.6 | 6,622 | | 27% |
| The door, with the same clients | 0 | 36.9 | 71% |
| The door, with calmer clients | 0 | 33.8 | 75% |

At ten times the capacity the inbound links are offered about 25 times what they carry. Goodput stays between 55 and 72% of the links from the ninth second until clients give up.
That needs **places that lapse**. Farewells are lost, so after 50 s nearly every reply went to a client that had left, and goodput fell to a tenth. A fixed term of 39 s cured a third of that, and the client's own rule, 10 s past the promise, the rest.

With everyone behind one address, the line's estimate runs high. Offers up to 48 s gave 47.7 and 36.9 s on seeds 5101 and 5102, and offers up to 59 s gave 39.4 and 34.5.

`lasting-overload` is no collapse, and the door does nothing for it: 3% give up at 10 s, as before. With patience its p99 is 10.8 s, beside a floor of 6.4. Each client hears four guards there too, and goodput is a fifth lower while clients come.

## How handshakes are dropped

- **A narrow backlog** was the first trial. It knows no ranges, so one host can keep it full. By my reading it also answers every handshake of a round trip each time that it has room.
- **A socket filter** was my plan. It works for root, and this kernel refuses it on TCP to others, so a lab that runs as root would have hidden that no deployed cache had it.
- **A listener that is always full** is what was kept. The program that already gives servers their own queue sends surplus handshakes there, by range and by lot. Its tests pass without privileges. The two connections that fill it are never answered.

## How many

A client without datagrams is calmed by a refusal, which tells it the line. Silence sends it on to more servers. So no one share fits all crowds.

| Connections may take | A tenth without datagrams: p99 | Half: never served | All: never served | `ten-times-by-stream` |
|---|---|---|---|---|
| Anything, with the longer line | 403 never | 5,066 | 12,515 | 15.6 |
| 4% | 33.3 | 361 | 1,327 | |
| 4%, and 1.5 connections for each promise | 39.9 | 364 | 1,274 | |
| 4%, and two for each stream served | 34.3 | 196 | 1,232 | 34.8 |
| 4%, and 60% times the streams' part of the answers | 40.4 | 327 | 2,002 | 16.4 |
| The same, with that part squared | 35.3 | 1,317 | | |

The square was kept, with a ceiling of the whole link. On seed 4101 `ten-times-by-stream` takes 18.2 s without a door, 21.8 with a ceiling of 80%, and 18.7 with this.
Promises were a bad measure, since clients in a crowd leave most of them. Odds that could rise at once were another mistake: a full inbound link completes no handshake, which passed for calm.

**A stream that gets in is not refused.** A client says that it will wait only after a refusal, so it had to win two lots. On seed 5101, with calmer clients, a place at the first try took those never served from 1,003 to 2 where half lack datagrams, and from 3,076 to 2,407 where all do.
That holds while the odds are under a half, and costs the usual crowd 0.3 s. Under a fifth it left 31, and going by a line of 5 s left 8 and 3,407. Letting the odds rise four times as fast left 101.

## Harm

Old and new gave the same p99s, to the digit, on seeds 4101 and 4102 of `grown`, `default`, `most-caches-hostile`, `throttled-phones`, `forged-junk` and `range-flood`.
With half of `ten-times-the-clients` lacking datagrams, 17.3 and 16.8 s became 14.7 and 14.4. Those runs had the ceiling of 80%, and no lapses.

## Everything together

These have the calmer clients, which also reset the streams that they leave.

| Load | Never served | p99, in floors |
|---|---|---|
| As it is, shrunk three times, on seeds 6101 to 6103 | 0 | 1.22, 1.22 and 1.22 |
| Half without datagrams, on seeds 6101 and 6102 | 0 | 1.86 and 1.78 |
| All without, on seed 6101 | 7% | |
| All behind one address, on seed 6101 | 0 | 1.41 |
| Ten times the capacity, shrunk twelve times, on seed 6101 | 58%; of those without datagrams, 92% | Goodput of 53 to 70%, from 4 to 68 s |

## The simulator was wrong twice

It sent again each copy of a packet that had timed out, which made the collapse worse: 5,649 were never served, and 2,342 after the repair. And its kernel never repeated an answer to a handshake, so at ten times the capacity the door saw nothing, and stayed open.

## Not kept, and what remains

- **A smaller share for offers,** 15% in place of 25%, gained a second, and showed each client to one more server.
- **Promises that count the lasting rate of offers** cost 1.5 s.
- **A door at the authorities** took the half without datagrams from 325 never served to 83. It would drop relays' uploads, whose addresses are too many for the kernel's program.
- **Crowds without datagrams still leave some behind** at this load: 7% of a crowd that wholly lacks them. The kernel's repeats, which the scheduler doesn't count, then fill the caches' links. At ten times the capacity 8% of such clients are served, beside 46% of the others.
- **Fourteen addresses that hold the whole crowd** take 1.8 floors, since each has a line of its own, in which even confirmations wait. Sending those at once gained 5 s of 48.
- **Plain requests** make no line of questions, so a crowd of only those meets no door.
