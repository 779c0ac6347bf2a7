# Testing each rule of the protocol by itself

## The problem

At 05360cc `crates/protocol` had no tests. With 20 of its 21 `require` rules switched off, or nine of its limits
made infinite, all 339 tests of the workspace passed. The simulator judges promises, and most refusals guard
a promise only together with others, or guard memory, which it doesn't measure.

## Options

| Option | Verdict |
|---|---|
| More liars in the simulator | Not built. A liar shows that some rule held, not which, and never the accepting side of a limit |
| Unit tests of the private parts | Not built. They would have tied down the inside, which was being rearranged at the time |
| **One real authority, with eight scripted peers** | Chosen (f15adfb). The rearrangement (d82f6a1) needed no change to a test. 239 tests ran in under a second |

The rig wakes the authority only when it asks to be woken. So a test of a wait is exact to the millisecond, and
fails too if the authority forgets to ask. Tests spell limits as numbers: with the constant imported, any value would pass.

Bounds of tens of thousands are reached cheaply. An origin's quota is charged before its descriptors are read,
so empty ones fill it, and one descriptor can wait for its probe 16,384 times.

## Mutants

cargo-mutants 27.1.0, each crate's own tests only, without `testing.rs`. "Caught" includes tests that never ended.

| Commit | Crate | Mutants that compiled | Caught | Survived |
|---|---|---|---|---|
| 6d49222 | format and merge | 1,419 | 937 | 482 |
| ffe56b4 | format | 879 | 849 | 30 |
| | merge | 578 | 556 | 22 |
| | protocol | 1,206 | 1,144 | 62 |
| 6814ab0 | format | 894 | 871 | 23 |
| | merge | 578 | 568 | 10 |
| | protocol | 1,209 | 1,190 | 19 |

Ten of the last 52 then got tests, and were caught when run again. Of the other 42, 11 give the same result, 25 change only
speed or memory, and 6 change something that nothing depends on. They were sorted by reading, not by proof.

The plan for the first 482 was to confirm which ones other crates' tests catch. That means building most of the
workspace for each, so writing the missing tests was cheaper, and no survivor is now excused that way. Among them were every
check of a URL, the cut's place in the period, quiet votes, the price of a policy, and whether a seat's keys go with its holder.

The survivors that mattered most in the protocol:

- A vote in a new committee could carry a rival of the hand-over that seated it.
- A vote by the very key that made a revocation could be dropped as revoked.
- A release after a restart could name a later period than the pledge.

The code was right in each case, but no test of the crate said so.

cargo-mutants leaves plain numbers alone, which is how the limits went untested in the first place. So each of the
protocol's 31 numeric constants at 6814ab0 was moved by one, or by a millisecond, each way. Tests caught 61 of the 62, and the last got a test.

## What the tests found

One fault. A vote's message had the limit of a document's, 96 MiB, though the manual said 32 and a vote has 24 at most.
A vote for a later round is kept before any check, so each peer could park four times what was needed (15f6774).

One oddity was left. At the third hand-over in a certificate's life, it is dropped a document late, and one vote still
names it. Peers accept that vote, and the merge ignores the certificate.

Wrong guess: that a full set of tests stays full. Between the second run and the third, a rewrite of how lines are copied
brought four survivors that wrote wrong text, though only from a copy of a copy.
Later changes, up to 87c2323, were tried with `--in-diff`: 43 mutants that compiled, and six new survivors, which got tests.
