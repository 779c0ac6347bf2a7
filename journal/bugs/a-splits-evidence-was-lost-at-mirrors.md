# A split's evidence was lost at a mirror, and at `import`

**Found by** a model that tested release 0.6, with a copy of a network that signed a second list.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A victim that next asked a mirror, two or more periods later, gave its list up with no warning | A delta that didn't fit only reset the bucket | The dispute is stored beside the bucket. The base is kept as unconfirmed evidence when it is replaced, unless a delta from it or its child has come | `a_victim_keeps_its_list_though_the_snapshot_comes_only_after_a_restart`, `a_mirrors_claim_falls_to_a_delta_that_fits` |
| `import` of the twin said "held already", with exit 0 | It compared only periods | It compares digests, keeps the list held as confirmed evidence, and refuses | `a_twin_is_refused_and_the_list_held_is_kept_as_evidence` |

Setting the servers' own mark of a dispute would have been shorter. But that lasts one refresh, and a mirror is never asked from that base again, so a snapshot that failed once would still have lost the evidence. It would also have let one mirror keep the client from asking servers for a delta.

**Cost.** A new small file, `bucket-history`. A lying mirror can cause a warning that begins "unless the servers lie", as a lone server can.
