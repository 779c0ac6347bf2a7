# An order back dropped capabilities

**How it showed.** A network of merge version 4 moved straight to 6, and could go back only to 4, which lists no capabilities or second keys. A relay that had run with `--once` never announced them again.

| Option | Verdict |
|---|---|
| Move up one version at a time | Not built. It changes what versions 3 to 5 merge, which audits replay, and doesn't help a network that has skipped |
| Let the merge ignore orders back to 3 and 4 | Not built. An authority of release 0.5.1 would carry one out, and the two releases would merge different lists |
| **Refuse to make or carry such an order, and let version 7 go back to 6** | Chosen. It also removed the rule that kept such a vote readable by release 0.4 |

**What remained.** A network that skipped to 5 or 6 has no way back until it has moved to 7. Six operators could still approve a return to 4 with release 0.5.1, and an authority of that release, or a liar, could carry it. All then carried it out alike.

**The rest of the fix.** Once release 0.5.1 no longer linked, no honest vote could have such an order, so a round now refuses a vote that has one. The merge is unchanged, since audits repeat it. While some authorities still run 0.6, which takes that vote, a liar with such an order can cost views or a period until it lapses, within seven days of its drafting.

**Tests.** `no_order_back_that_is_offered_loses_anything_of_a_relay` covers each return that is left. `checker/outside/test_order_back.py` resumes a network of release 0.4 on real processes. `it_neither_carries_nor_takes_an_order_back_to_a_version_that_drops_capabilities` has the refusal.
