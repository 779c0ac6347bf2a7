# What an audit may say

**Problem.** A model that tested release 0.6 made audits pass a caught liar and a false checkpoint, and made them accuse honest authorities by a revoked key and by void lists. Each command had its own idea of when to pass. `crates/lanternway/tests/commands/verdicts.rs` now runs every command on the same eleven histories, live, from what that run saved, and on an archive's folder.

## Exit codes

The manual said both that a shown fault exits with 1, and that a proved split exits with 0.

| Option | Verdict |
|---|---|
| Every proved fault exits with 1 | A true proof and a forged one would then have the same code, and scripts that verify a split would break for no gain |
| Keep all codes, and mend the guide | A scheduled `audit proof` would never raise an alarm |
| A command that asks about the network fails on a fault, and one that is handed evidence passes if that holds (chosen) | Only `audit proof` without a file changes |

Proofs are kept for good. If any failed the audit, it could never pass again, and the next liar would go unnoticed. So it fails only while the convicted member sits, which is also when `status` asks for attention.

## Old keys

| Option | Verdict |
|---|---|
| Refuse keys that were revoked before the proof's period | It stops the script that showed the bug. But the thief chooses the period, and need only name an earlier one |
| Refuse every key that is revoked or expired by now | A caught liar would clear its name by revoking its key |
| Authorities take a proof only while its keys count, and a lapsed key convicts if more hold the proof than can lie (chosen) | An honest holder stands in for the date that a signature lacks |

Release 0.6 took any proof. Its upgrade drops those whose key was revoked before their period, and can't tell a backdated one.

## Old network files

The first idea was to refuse any newest list that is ahead of the clock. But the runbook for a voiding has operators run `audit chain` on just such lists, to find the gap. So the clock only stops the two findings that void lists can fake: a broken receipt, and a second chain.

Looking only at the newest list for void periods was a wrong guess too. Lists stop naming a voiding some time after its end, and the void lists stay in an archive for ever.
