# The pages gave old knowledge as present fact

## How it showed

On `lanternway up` with periods of 6 s, an authority was paused for 26 s. On waking it called four published periods missed, and said that no peer reached its port.
That lasted for 0.1 s, until a peer's document came, and would last as long as it was cut off. With all nine paused for 14 s, a cache still said "the authorities' probes reach it".

## Fix

Every statement on both pages and in `status` was then read for what it rests on.

| It said | Resting on | Now |
|---|---|---|
| A period is `missed` | Having no document itself | Only if three peers answered at the round's end and claim none, which leaves too few to sign one, or the next document skips it. Otherwise it is `unseen` |
| A period is overdue, or clients have no list | The same | Qualified if it is cut off, or three peers have a newer document |
| It isn't cut off | Links, which seem up just after a pause | Recent answers too. An answer is as old as its question |
| A period was late | When it served the document | "late here" |
| A period is overdue, after a confirmed jump of the clock | A record that the jump had cleared | The open round's document is kept |
| No peer reaches its port | Silence, while it had asked nothing | The wait starts again after a pause |
| The countdown, and `list_expiry_timestamp_seconds` | The list in use | The signed next one. The metric counts it only if it starts before the other expires |
| A peer must rotate its key | The last key seen | Says so |
| Caches lag | A reading up to a period old | The past tense, with its age under "Caches" |
| Safe to reboot, in `/health` | The last look at the status, however old | A look within four pings |
| Probes reach a cache, and its capacity | The agent's last event, and the list in use | The list's period and the age of its votes. It is a problem once that list is stale |
| A cache has a receipt, or was refused | The agent's last event | With its age |
| A port answers | A check up to a minute old | With its age |
| A cache without a document is well | Nothing | Only before the first period |

## Options

A new outcome for an unconfirmed miss would be plainer, but `status` of 0.4 couldn't read it. `unseen` already meant that the reporter can't tell.
An unseen period without a document still raises a critical alert and counts in `rounds_overdue`, or the last two authorities standing would fall silent.

A cache could show when it last answered a probe. The list was used instead, since it is signed and is what clients go by.

## A wrong guess

Dating answers by their questions seemed harmless. On a real network the waking authority then blamed all eight peers for the open round, since it had heard none in it.
It now blames the unheard only if they are too few to have held the round without it.

## Tests

`monitoring/tests/ages.rs`, `an_authority_that_wakes_from_a_pause_calls_no_period_missed_and_no_port_closed` and `a_cache_says_how_old_its_word_of_the_probes_is`.
