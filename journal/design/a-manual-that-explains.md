# A manual that explains

## The problem

Each fix had added a rule to the manual, and a row to the README. The pages were right, but a newcomer couldn't tell which rules carry the promises. Proven limits stood among open bugs, and each wait was told in two places.

## What changed

The counts are by `wc -w`, which takes each bar of a table for a word. Those on the right are of the first whole version.

| Before | Words | After | Words |
|---|---|---|---|
| The README, with its known issues | 3,385 | The README | 695 |
| The pages on the architecture, the protocol and the promises | 15,804 | The design, which also took the client's explanations | 6,318 |
| | | Proven limits; known issues | 2,430; 1,769 |
| The changelog | 18,706 | The changelog, with every upgrade step | 3,195 |

The design follows one upload, round, recovery and refresh, and gives each promise's argument at the step that keeps it. It leaves out any rule that closes only one corner.

## Choices

- **The detailed rules moved to the journal.** The code has each beside its reason, but nothing else shows them together. Keeping them in the manual would have kept it twice as long, and in need of a change with every fix. They are in [the protocol's rules](the-protocols-rules.md), [the proofs](proofs-of-the-limits.md), [the rules of revisions](the-rules-of-revisions-and-late-uploads.md) and [the client's rules](the-clients-rules.md).
- **Limits and bugs miss their target of 3,500 words.** Reaching it meant dropping some, or packing them into phrases that only their authors can read, which was the old fault.
- **"Witness" keeps its several meanings,** and the glossary tells them apart. The design uses it only for the servers against which a client checks its guards.

## An error that it mended

The bound on a round gave a vote 116 kB, and left out up to 21 kB of listed fallbacks. With those it is 14.7 s in place of 14.5, against a deadline of 15. The 0.2 s is computed, since the test's votes name no fallbacks.
