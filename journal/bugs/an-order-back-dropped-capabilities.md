# An order back dropped capabilities

**How it showed.** A network of merge version 4 moved straight to 6, and could go back only to 4, which lists no capabilities or second keys. A relay that had run with `--once` never announced them again.

| Option | Verdict |
|---|---|
| Move up one version at a time | Not built. It changes what versions 3 to 5 merge, which audits replay, and doesn't help a network that has skipped |
| Let the merge ignore orders back to 3 and 4 | Not built. An authority of release 0.5.1 would carry one out, and the two releases would merge different lists |
| **Refuse to make or carry such an order, and let version 7 go back to 6** | Chosen. It also removed the rule that kept such a vote readable by release 0.4 |

**What remains.** A network that skipped to 5 or 6 has no way back until it has moved to 7. Six operators can still approve a return to 4 with release 0.5.1, and an authority of that release can carry it. All then carry it out alike.

**Tests.** `no_order_back_that_is_offered_loses_anything_of_a_relay` covers each return that is left. `checker/outside/test_order_back.py` resumes a network of release 0.4 on real processes, both under this release and with four authorities of 0.5.1.
