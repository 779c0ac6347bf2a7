# What a burst of uploads costs

The aim was 12,000 durable receipts a second over nine origins, from about 8,000. **It was missed, and the rate has not moved.**

`lanternway-lab run scenarios/upload-burst.toml --json`, on one idle machine of 32 cores, three runs each:

| Commit | Receipts a second, nine origins | At one origin | An authority's peak memory |
|---|---|---|---|
| `17d6d49`, cut to two bursts | 8,240 to 9,210 | | 128 to 132 MiB |
| `4a8c164` and its neighbours, cut the same way | 7,640 to 9,690 | | 125 to 132 MiB |
| `635599b`, the whole scenario | 7,550 to 9,300, median 7,990 | 3,540 to 3,860 | 161 to 164 MiB, and 78 at rest |

Release 0.2's own figures for the whole scenario were 6,890 to 8,090, about 10,400 at one origin, and 203 MiB.

## Where the time goes

Every authority handles every upload on its one protocol thread, so nine origins add no speed. In a profile nearly half of that thread's time was curve arithmetic, mostly
each descriptor's signature, already checked 64 at a time. The rest is spread thinly over parsing, admission and maps. The load generator is the other large cost: it checks six signatures for each receipt.

| Change | Effect |
|---|---|
| Batch once, in the protocol, and not in the HTTP handler too (`4a8c164`) | Simpler, and no faster. I had expected a gain, and the protocol's CPU rose from 0.8 to 1.15 s a period, with spreading. A burst made 300 to 400 batches where 130 would do, so the pause between batches went back to 50 ms |
| No second spelling check or hash for a certified descriptor (`5a44a70`); one look-up in the document for each upload (`635599b`) | With the longer pause, 1.03 to 1.17 s a period. Within the noise |
| A descriptor's signature is checked once, whichever origins pass it on; a certificate that adds nothing is neither checked nor stored | Nothing in this scenario. It is what keeps a relay that uploads to all nine from costing nine times |

Not built:

- Checking signatures on the links' threads would take about a third off the serial part. But a liar's batches would then escape the fair queue, and on two cores take one of them.
- Sending a batch to only six would save a third of the checks, and make every receipt wait for a resend whenever one of them is slow.

## One origin

The fall to 3,700 a second matches the public port's pacing, which now covers receipts: 8,300 of 3.3 kB take 2.2 s at the default capacity of 12,500 kB/s. That is arithmetic, and I did not confirm it
by raising the capacity. Two thirds of a receipt are the other digests of its batch, and its bytes are fixed.

## A starved machine

With the whole scenario on four busy cores, relays ask a second authority after 2 s, origins repeat their batches, and almost no receipts come. Release 0.2 does the same. A cure would be for origins to pass
finished receipts to each other, so that progress at one answers the same upload at all. That is not built.
