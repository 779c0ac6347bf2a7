# A relay moved while operators agreed

**How it showed.** Four operators named a range. A relay there saw their votes and moved. When the fifth agreed, nothing named it. `a_relay_that_moves_while_operators_come_to_agree_is_sanctioned` was expected to fail.

**Cause.** A hit was recorded only once a sanction was in force. The proof that no rule could do better had one early operator, who might be a liar. The test had four.

**Fix.** Merge version 7 records a hit on three votes, which include an honest one. [An earlier attempt](attempts-on-sanctions-turns-and-capabilities.md) did the same, and was dropped because such a hit reached the address's next tenant. It lacked a rule for forgetting.

| When a hit without a sanction is forgotten | Result |
|---|---|
| When at most two merged votes want a sanction | A lying leader erases it by leaving out the three who made it. The test fails with this rule |
| When all nine want none | Two liars keep it for ever. `two_liars_neither_make_a_hit_nor_keep_one` fails with this rule |
| **When seven want none** | Chosen. While an honest authority is down, liars can keep a hit, which alone does nothing |

Three more things had to change, each with a test that fails without it:

- An operator refused the uploads of a relay that a hit named. Four operators could then have denied it every receipt. Only a sanction has that effect now.
- A dropped entry with hits left a `sanctioned` line, which never expires. Only a sanctioned one does now.
- A cache in a range of `bad_exits` got a hit, and a hit lets a cache be marked. That list now hits only what it could mark.

**With fewer than three votes** no rule can help, since two may be lies, and operators must name ids. The plan was a pattern with a past period, which each authority would resolve. But an authority keeps 168 lists, so that pattern would have stopped
naming its relays after a week, a lost disk or a hand-over, unless it had a store of its own. `show --named-by` prints the ids instead, from a list of any age.

**What remains.** If three operators keep a pattern that named a relay, and two more add it for the next tenant, the relay is sanctioned too. `pardoned` ends that. It was later [limited to a week](the-next-tenants-sanction-reached-back.md).
