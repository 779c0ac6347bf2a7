# Sealing in one round trip

Servers no longer use `hpke`: see [a cache that does more with one core](../speed/a-cache-that-does-more-with-one-core.md).

## The problem

A plain request shows the path which list a client holds, and lets it forge "nothing newer". TCP also costs two round trips,
which at 250 ms is already more than the half second that a warm client should wait. Three limits pull against each other:
a cache should fill 100 Mbit/s with deltas of about 2.4 kB on half a core, which is about 105 µs each; the client library
should stay under 90 crates, with no C; and no datagram may earn more than three times its length.

## The construction

Best of many short timings on a busy development machine, so good for ranking only:

| Opening one question | Time | Crates added to the client |
|---|---|---|
| Noise NK, `snow` | 90 µs | about 10 |
| HPKE, `hpke` | 44 to 52 µs | 12 |
| HPKE, `orion` | 68 to 80 µs | 3 |

The trial of `snow` was never committed.

Noise NK makes a second key agreement for the reply's forward secrecy. That buys little: the question has none either way, and it
is the secret. So HPKE, with the reply keyed as in Oblivious HTTP (4b0ccb1).

I took `orion` for its three crates, reckoning that 70 µs would just fit. On an idle but slower machine a full link took 0.8 to 1.0
of a core (70abcd2), and sealing was 27% of all CPU in a herd. `orion` works out the server's own public key again for each
question, by the slow ladder, and hashes without the processor's help. Servers now use `hpke` and RustCrypto through a feature, and
an app that embeds only the client keeps `orion` (86ab225). Two sets of libraries for one job is a cost; a test makes each read the other.

A full link then took from 0.32 to 0.74 of a core, on machines of one model with different neighbours (4559dc8, 6c65837). The curve is
three fifths of that, and the kernel a quarter. So half a core everywhere needs a faster X25519, which `hpke` can't be given.

Not built: composing HPKE from its primitives would save one more fixed-base multiplication, 13 µs, but the key schedule
would then be ours. Multiplying on the Edwards curve with AVX2 gained nothing over the ladder: 37 against 38 µs.

## Datagrams without cookies

Eight clients in a hundred are 2 to 12 periods behind and need up to 14 kB. A cookie would cost them a second round trip, and a
quarter of them are 250 ms away, so they would set the p99. Padding every request to earn 14 kB would take 4.9 kB each, three times the
busiest cache's downlink. So each 1,216-byte datagram earns three fragments of its own, and a client sends as many as it
expects to need. The same rule repairs a loss. The count shows roughly how far behind a client is, but so does the reply's length.

## Shedding

The link's backlog is checked before the key agreement. For the core I first planned a budget of failed openings, but that would
send everyone to streams under a flood that the core could have borne. The age of a datagram in the kernel fails too: with a small buffer
the kernel drops before anything is old. The rule is now a count: after 400 openings without the socket running dry, the rest are
turned away until it does (1cc14a0). With 100,000 junk datagrams a second, all of 1,000 clients a second were served, 95% of them over streams.

Shortening the small queue from 100 to 30 ms was wrong for followers. They all ask at one moment, and a late list arrives in
mid-herd, when clients keep that queue full. They now have a longer one (be70a9b).

## Snapshots and nginx

The gap to nginx that [an earlier entry](../speed/a-caches-core-and-memory.md) left unexplained was the file in memory: the kernel looked up
each of its 4 KiB pages, a sixth of the profile, where a file on disk has large ones. With an unnamed file on disk (c352c32), snapshots a second with a
connection for each went from 0.75 to 0.98 of nginx's, to 0.91 to 1.05, in three alternating runs of a second each.
