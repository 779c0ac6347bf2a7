# A client never leaves its caches

[On separate machines](an-overload-on-separate-machines.md), the caches fell idle after 40 s while a tenth of the crowd still waited. All figures here are **simulated**, on seed 1 unless said, with [the door's trace](door/trace.patch). The loads are `three-times-the-links` with these changes.

| Load | Change | Floor |
|---|---|---|
| Three | Shrunk six times | 25 s |
| Ten | 180,000 clients in 8 s, who wait 138 s. Shrunk twelve times | 65 s |
| Deep | The same, shrunk 60 times, so that each link's queue holds 3 s | 64 s |
| Streams | Nobody has datagrams. Shrunk 24 times | 24 s |

## What the stuck clients did

I read their events one by one, and found four causes.

1. **A silent guard was given up for good.** Its client spent the next minute on nine jammed authorities.
2. **Clients threw away places that they had.** A confirmation was lost, so the client left 10 s after the offer's stale promise. Its farewell was lost too, and up to a sixth of the caches' bytes went to closed sockets.
3. **A jam didn't count as a crowd.** A cache whose inbound link is full has a short line, and keeps no promise. Both ended the client's pauses.
4. **The door stayed wide for a crowd of streams,** though more connections only lengthened the line.

## The rules

- A client believes a line of a minute, and its join says so, since a server must still drop the place of a client of 0.6 after 40 s.
- A question that is given up keeps its socket, and a later one to that server goes on with the same exchange.
- While it waits for others, the client asks one cache again every 10 s.
- Any offer counts towards a crowd, once one line is long. The silent authorities count as one server.
- A stream that opens after the first patience always asks for a place.
- The door's ceiling is divided by the seconds in the line, down to a fifth, and its odds take a quarter of the line to double.

## Each step

Each row has the ones above it, unless said. A count is of clients that had no list in the end.

| | Ten | Deep, of 3,000 | Streams, of 3,750 |
|---|---|---|---|
| Before | p99 113 s | 1,215 | 1,044 |
| Places of a minute, and no going back | 1,389 of 15,000 | | |
| The door's ceiling, and going back | 105 s | 1,764 | 268; 140 without going back, but idle caches |
| Late streams ask for a place | | | 71 |
| Exchanges are kept | 101 s | 486 | 68 |
| The door widens slowly | | | 22 |
| Fewer streams and less padding beside lines, and returns only every 10 s | | 157 | |
| The wider sense of a crowd | | 2 to 23 | 13 |
| **As kept,** which spares only the streams to servers that never spoke | **102 s** | **19** | **10** |

Three takes 32.4 s, where it took 32.3.

| Not kept | Result |
|---|---|
| Counting an offer as shorter by its age | Three took 36 s |
| Pausing after 10 s, whatever was heard | The best for the authorities, with 15 MB sent to them in Deep in place of 24. But twenty dead fallbacks would cost minutes |
| Pauses between silent authorities that triple, and no retries there | 33 MB sent to them in Ten, in place of 49. Their links are full either way, and liars gain pauses |
| At most four handshakes at once | Streams left 58 in place of 71, and Deep 2,121 in place of 1,764 |
| Charging each connection 200 to 800 bytes more, to drain the link's queue | Streams left 213 to 866 in place of 68 |
| Beginning the next download with knocks | Nothing, since a download in a crowd now seldom ends |
| A place for every stream beside a line, by the server's choice | Streams left 1,270 in place of 1,044 |

## What remains

**The authorities are still jammed.** In Ten they are sent 41 MB, where it was 49, and most of it is handshakes and repeated requests. A client without datagrams hears nothing from a narrow door, and can't tell that from dead caches. It would have to keep from the authorities for a minute, and so would a client whose caches are dead.

**Deep and Streams leave a few behind.** Deep loses its first 25 s to the padded questions of clients that have heard nothing yet. In Streams, over a quarter of the bodies' bytes are dropped at the caches' own links, since their kernels repeat what waits in a queue of over a second, and the scheduler doesn't count that.

Clients that give up after 10 s gain nothing.
