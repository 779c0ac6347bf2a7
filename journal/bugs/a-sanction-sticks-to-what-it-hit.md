# A rejected relay dropped its family key, and was a guard again

A later entry closes [an escape before the first vote](a-relay-shed-its-family-before-the-vote.md).

On real processes, all nine rejected a family key. A member restarted without `--family-key`, and four documents later had `Fast,Guard,Running,Stable,Valid`.
The lists were held only against what a relay states now, so the same went for an address, a range, a second address, and `bad_exits`.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Each authority remembers whom its patterns hit | No peer can replace that memory. With five naming a relay, one lost disk or hand-over lifts the sanction |
| The document marks the identity, with no cause | Taking a pattern out could no longer lift it, since nobody would know which pattern it was |
| The document records the pattern | Operators spell ranges differently, and votes would have to carry their lists |
| The annex records the family and addresses that the relay had | Authorities keep nothing, the record is the relay's own signed word, and each operator's list still decides |

## What the record needs

- The merge can't tell a rejection from a crowded address, or one pattern from two. So a vote has one more bit: a pattern names this entry, and none of its hits. Release 0.4 ignores that bit.
  Recording every address of a sanctioned relay would let it fill its record by moving within one range.
- Three votes make a hit, which is more than the liars. If just five name a relay that is sanctioned as it arrives, a lying leader can merge only two of them in the next round. If the relay moves in that round, it escapes. Six leave no such gap.
- A returning relay starts from the flags that it left with. As a newcomer, it would be cleared for good by one round that merged few of those who name it.
- Readers of 0.4 carry 4,096 unknown lines, so 4,000 dropped identities are kept, and listed ones have their hits on their own lines. They are ranked by age at the first hit. Age at the drop would not do, since
  throwaway keys go on ageing as bad exits. The merge can't see that a pattern was taken out, so a dropped identity's record stays until it returns or is pushed out.
- An honest relay can have been at a named address, such as one that its provider reassigns. Moving away used to free it, so `pardoned` now does.

The script that showed the fault exits with 1 on release 0.4, and 0 with this change. The tests are `judge/tests/merged/hits.rs` in `crates/authority/src`, and `crates/merge/tests/hits.rs`.
