# "Not checked" is a third answer

**Problem.** Audits and advice had two answers, so whatever they couldn't see became one of them. [Earlier cases](../bugs/audits-passed-what-they-had-not-checked.md) were mended one by one, and new ones kept coming: `audit chain` passed an archive with every votes file removed, and `audit receipt` called an unlisted upload honoured.

**Decision.** One type, `NoPass` in `crates/monitor`, has `Failed` and `NotChecked`. One module of the command prints it. A finding must be made on purpose, and any other error that stops an audit becomes "not checked". So a new early return can neither pass nor blame anybody.

| Option | Verdict |
|---|---|
| Exit code 3 | Outside scripts rely on 0, 1 and 2. The answers differ in words and in `check` instead |
| Exit with 0 and warn | That is what it did. A script reads no warning |
| Any error is a failure, unless it is marked | The unmarked case then accuses the authorities of a timeout |
| Pass only if all nine answer | One authority that is down, or one liar, would withhold every pass. A quorum's word is enough |
| Without `--to`, demand the 168 lists that servers keep | A young cache or archive would never pass, and the oldest lists expire during the walk. The audit states its range, and needs at least one link |

## What each command vouched for

| Command | Had exited with 0, or said "safe", when | Now |
|---|---|---|
| `audit merge` | It couldn't repeat the merge | Not checked |
| `audit chain` | An archive's votes were gone; it had seen one document; `--to` was after the newest | Not checked |
| `audit log` | No checkpoint was compared; a list was too new or too old, as a twin of the current list is | Not checked |
| `audit proof` | One authority had answered | Not checked without a quorum |
| `audit receipt` | It wasn't due; it was too old to time; its stamps were unchecked | Not checked |
| `audit receipt` | A voiding had brought back a former entry with a higher counter | Not checked. An equal revision blames nobody, and a late listing is named as late |
| `audit split` | `doubtful` was empty because no later list was read | The split is proved all the same, and the JSON says so |
| `status`, `explain` | A sealing key, a proof or an authority's word was not to be had | They are reports, and name it |
| `handover install` | No authority answered, or only ones that lag, or a round was open | It waits for that round. Otherwise it installs, and is not checked |
| `go-on` | It couldn't remove its order | Refused |
| Reboots | `listen` was widened | Not checked |
| Reboots | `listen` moved to another host at the same port, or to a port that was taken for UDP | Both are tried |
| Reboots | A link had just broken | The advice says how recent a fault it may miss |
| Reboots | An idle link was too thin for votes | It counts as unknown for a period after a slow answer under the votes |

`verify` and `merge-order install` were read and left. Each claims only what its files show, and the authority alerts on an order that it passes over.

A healthy network still passes. On `up` with 50 relays, periods of 2 s and an archive, `log`, `proof`, `merge` and `chain`, and `chain` and `log` on the archive's folder, each passed 242 of 242 runs in a minute. `audit log` fetches the newest list again if a checkpoint is ahead of it, and only that run covers this.

## Wrong guesses

- **A vote's arrival time would show a thin link.** The record has the time of a vote's claim, which any peer may pass on. Pings queue behind the vote on its own link, so a late answer is the evidence. In the simulator a line of 25 kbit/s was called spare before the change, and isn't now. Thinner lines fail the simulator's own checks, so a stopped list was only reasoned.
- **A higher revision counts if it wasn't listed before the voiding.** The former entry can first show after it. Only a revision that is a time proves the order.
- **Pinging when asked would close the blind time.** It would shorten it to a round trip, but lets any visitor make all nine ping each other. It wasn't built.

## What remains

A link that grows thin after the last round looks well until the next. An archive with more than 36 lists that loses its oldest votes together with their parity looks like one that began late, unless `--to` or `--votes-from` is given. Of a running archive, `audit chain` checks no votes, and says so.
