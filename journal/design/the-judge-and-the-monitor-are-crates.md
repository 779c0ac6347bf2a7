# The judge and the monitor are crates

`authority` had 20,800 lines with its tests, and nearly half were opinions on relays or monitoring. Both could read all of the authority's state, and the judge's policy held the whole configuration.

Commit a8558542 had split them off once. Merging that would have lost later fixes in silence, such as the one that keeps a sanction on its relay, so the move was made again on the present files, with that commit's boundaries.

| Crate | Sees of the authority |
|---|---|
| `judge`, with the prober and the patterns | A `Policy` that has only its own six settings |
| `monitor`, with the record | An `Observed`, and the links through the trait `Peers` |

The prober told origins apart by the inbox's own type, so that part became `Newcomers`, which takes any key. `Allowance` went to `server`, since both the monitor and the public port's other routes use it.
No assertion changed.
