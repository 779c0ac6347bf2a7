# A verdict for each promise

The models that tested earlier releases each wrote a load and a judge, and none was kept. The last had over 5,000 untyped lines, with its own copies of the rig and of the checks of signatures.

## The options

| Option | Why or why not |
|---|---|
| Keep that load as it was | It repeated `rig/`, `judge/` and `trials/`, and judged deadlines by rules of its own |
| A second list of promises, in code | It would drift from `promises.md` |
| One more trial, and verdicts read from the tables of `promises.md` | Chosen. A test fails if the page names a check that doesn't exist, or leaves one out |

Trials judge no deadline, since the lab's histories do that with the faults' exact times. So `promises.py` also plays five scenarios, which bring the liars.

## What the first runs showed

Seven runs of `users` and one of each other trial, on a crowded machine, showed two faults. A `fetch --from` that slept before its first block gave its only server up. And both upgrade scenarios had ended with an error since merge version 8, because they still ordered version 7.

The other alarms were the checks' own mistakes:

| The check expected | But |
|---|---|
| No two hops share a range | A test network allows that |
| `import` refuses CRLF | It undoes that before it verifies |
| A stable path starts at the first guard | A relay that has just become usable has `Guard` without `Stable` |
| A value is drawn if its line names the period before | It isn't in the list that first names a voiding |
| No client uses a list that was signed ahead of time | It goes by the time that six authorities tell |
| Guards that a damaged file has lost stay lost | They came back when key proofs went off |

Hand-overs, full disks, power cuts, mixed releases and lying authorities are not among the faults of `users`.
