# Small replies first

## The problem

In the herd the mean cache gets 1,000 requests a second for 5 s. Deltas need about 45% of its 100 Mbit/s, and snapshots
another 110%. The busiest gets 8,000 a second, so it must refuse three in four, and a refusal with its handshake is about
450 bytes: 29% of the link. A server that writes whatever the kernel takes builds its queue in the link's buffer, where a
3 KB delta waits behind megabytes and nothing can be reordered or measured.

## The design

One token bucket at 97% of the capacity, charged for packet headers too (f5e1fa3). Small replies go first, and are refused
past 100 ms of backlog, as a retry costs only two round trips. Large ones go oldest first, not in fair shares, which would
make all finish last. They are released 16 KB at a time into a socket with `TCP_NOTSENT_LOWAT` of the same size.

Only a reply that asks for its next chunk is in the queue. That one rule covers slow start and slow readers alike: neither
holds up the link, and neither counts as backlog, so sixty stalled sockets can't make a cache refuse snapshots.

## What was wrong at first

Cold p99 is from the client's model of the herd: the real download code and this queue in virtual time, 80 caches.

| Rule for large replies | Cold p99 |
|---|---|
| Promise the backlog over the present spare rate, and refuse past 5 s (f5e1fa3) | 6.8 s |
| Never refuse | 6.1 s |
| Reckon with at least half the link, and refuse late (da554ef) | 5.7 s |
| The spare rate for 1.5 s, then the whole link (e0724c7) | 5.3 s |

Refusing looked like the way to balance load, but a refused client loses its place, and the tail is made of those. The
promise in the head balances better, at no cost in order. Extrapolating the peak also left the busiest caches idle once
it had passed. A quarter of the link for large replies, in place of an eighth, gained nothing, and took warm p99 from 1.00
to 1.12 s.

Two faults showed only under `wrk`, which retries at once and never stops, where a herd lasts 5 s:

- With small replies filling the link for good, a promise of 15 s could mean two minutes. Refusal now follows a 10 s
  average of the load, and the promise still follows the last quarter second (64f3458).
- Refusals were charged in full and never held back. Past about 25,000 a second they took every token, and admitted
  replies waited for ever. They now count for at most half the link (cd3debe). Past that rate the link is overfilled,
  which is better than sending nothing but refusals.

## Connections

A semaphore on connections would let idle sockets lock uploads out. So a full table drops its oldest connections that
are waiting on their peer. An honest request arrives with its handshake, so it is never among them for long enough.
