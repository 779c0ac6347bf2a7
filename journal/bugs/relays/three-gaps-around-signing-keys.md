# Three gaps around signing keys

[Signing keys](../../design/relays-offline-keys.md) were added to the agent's main path, and three older paths still took every key for an identity key. Reading showed each, and each has a test that failed.

| Gap | How it showed | Now |
|---|---|---|
| `--leave` signed one above the listed revision, whatever its key | On real processes, the owner renewed and left, and the stolen key then got a receipt for the next revision | A farewell starts at its key's first revision too |
| After an order back to merge version 4, a running agent kept its signing key, though the identity key was in its folder | On real processes, a new onion key was refused, and the relay lacked `Running` until the network moved up again | It goes back to the identity key, and forward again later |
| One liar's false conflict made a failed upload skip 1,024 revisions | A signing key has 65,536, so 64 failures would use it up. The agent would then refuse to start | It skips at most a 1,024th of what is left, which is 63 at first |

For the last, believing no lone conflict was the other option. But with three authorities down, one honest conflict leaves no quorum. A true conflict that is further ahead than the step still needs three authorities to name it.

The run began on release 0.4, with an agent and a cache of that release. Eight authorities upgraded, and ordered version 5, then 4. The ninth upgraded before an order for 5 again. Each list that was looked at had nine signatures.
A key of 8 s expired, and its relay alone lost `Running` until a renewal.
