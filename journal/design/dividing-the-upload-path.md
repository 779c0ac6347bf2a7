# Dividing the upload path

## The problem

One address stopped all uploads in 23 minutes. It sent each authority 64 different retirements of throwaway keys. Each authority's one table of
64 was then full of its own, so none found a quorum. The origin took each repeat for free, and its peers charged each to its quota.

Reading the rest of the path found more of the kind:

| Limit | How one party filled it |
|---|---|
| A sender's 64 open uploads | Hanging up freed the place, while the upload stayed in the protocol |
| 16,384 queued uploads | 64 ranges at their fixed ceiling |
| The prober's 384 places for an origin | Two ranges of silent addresses. An address that answered only the origin did the same at each peer |
| 3 batches under way in a round | One upload that peers turned down kept its batch's place for 10 s |
| A quarter of the quota for uploads that change nothing | 512 keys |

## One rule

A range may take more of a limit while it holds less than a fixed part of what is still *free* (`4a8c164`). That is the dynamic threshold of shared switch buffers.

| Option | Verdict, on paper |
|---|---|
| Fixed ceilings, as before | The limit divided by the ceiling is the number of ranges that fill it |
| Shed the heaviest range when full | Right for connections. But a charge to the quota, or a probe at a peer, can't be taken back |
| Hold less than all that is free | Ranges that come one after another each take half, and 14 fill 16,384 places |
| **Hold less than 1/64 of what is free** | Gives the old ceilings to a lone sender. A hundred ranges leave a fifth of the quota |

The rule is in the protocol and not in the HTTP handler, so the simulator runs it. The handler's own batching went with it, and so did two limits on probes and the one on uploads that change nothing.

A test network divides nothing by address, as all its relays may share one. There the fault is stopped by the other rules: a descriptor is charged once, each origin has its
own room for retirements at each peer, and a listed relay's new key and retirement have a reserve. In `scenarios/throwaway-retirements.toml` 3.3 million such requests now cost no listed relay its receipt.

A small limit can't be divided far. Sixteen ranges can use up an origin's retirements of *unlisted* keys for a period. A larger limit would let strangers grow the annex faster, and such a key has no age left to steal.
