# Pulling by datagram

A cold start took seven round trips on idle links, and a delta over 14 kB took three or four. The model gave six ranges pulled by
datagram the best cold p99: 1.59 s, against 1.75 for QUIC and 2.00 for twelve TCP ranges. QUIC was not built. The exchange is in
`docs/formats/sealed.md`, and landed in b2d3f1e and 152f076.

## Choices on the wire

- **A pull states all that is outstanding.** Requests, acknowledgements and cancellations as separate messages would each need a
  rule for their loss. With one message, the next repairs the last.
- **Pieces have numbers, not offsets.** The server sends numbers in order, so a gap is a loss. A status after the last piece shows a lost tail.
- **A snapshot's pieces are plain.** Sealing them would add 1.3% of bytes and a key agreement for each cache, and the outline checks them
  anyway. A delta's are sealed, under a key that follows from the question and the body, so the server remembers nothing between flights.
- **A remembered reply belongs to one address.** It holds a token. Keyed by the question alone, an attacker could ask in a victim's
  name, ask again in its own, and read the victim's token.
- **The client states its lag.** If the server chose the bucket by its own clock, an observer could replay a question each period, and
  learn the period held from when the length changes.
- **Padding goes to the longest of a bucket's six oldest deltas,** not to the oldest's. After a period in which many relays were away,
  a later base has the longer delta. Measuring all would mean up to 72 builds for one question.
- **No token outlives a download,** so the only way to spare a delta's second flight is to send spare parts.

## The rate

*Line* figures are from `crates/net/tests/pulling.rs`, as multiples of the least time and of the body. The others are cold p99 from
`lanternway-lab simulate`, seed 1. The download's machine was changing meanwhile, so those don't isolate one change.

| Step | Result |
|---|---|
| Double the measured rate until a loss | Overflowed short queues: line 1.38 and 1.17 at 10 Mbit/s. Growing by a quarter gave 1.02 and 1.01 (f192ea2) |
| Measure each first flight by itself | Wrong. Eight flights interleave, so a line of 100 kB/s read as 13, and `slow-cold` took 14 s. Counting all servers' bytes gave 8.8 s (ae8b670) |
| Each server judges only its own losses | On a policed line each had two pieces a second to judge by, and new links began at the burst's speed: `policed` 25 s |
| Bound each cut by what the whole line brings | Line waste at a 10 kB burst fell from 1.29 to 1.12 (2a2d195) |
| The machine stops opening streams beside pulls (06de9f5) | `slow-cold` 5.6 s, where three TCP ranges took 5.95. `policed` 20 s |
| Regain the rate from all servers' pieces together | `policed` 18.2 s. One plain request takes 15.4, and three ranges left 69 of 200 clients without a list |

One controller for all servers would be simpler, but any one of them could then slow the rest by skipping numbers.

At first a waiting client renewed its pull twice a second, and got a status each time. By reckoning, that is 3% of the link when
everyone waits 20 s for 80 kB. The lease now starts with the first piece.

## What remains

A policer whose burst holds all the first flights, 29 kB, looks like a fast line. The caches then send the body once in vain: 2.0 times
its bytes leave them, though only 1.03 times arrive. No feedback can come within the flight, so this is the price of three flights.

Loss costs a pull a round trip, and the rate backs off as Reno's does. At 20% loss each way a snapshot takes over half a minute.
