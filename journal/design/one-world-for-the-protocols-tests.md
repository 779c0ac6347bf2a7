# One world for the protocol's tests

Six pieces of code started authorities, stepped them and kept their records: three rigs in the tests of single rules, the search over periods, the fuzzer and the simulator. Three of them had checks of their own, and no two had the same. The tests of single rules had none, so a test of clocks could have seen two documents and passed.

## Options

| Option | Verdict |
|---|---|
| Play every test in the simulator | Not tried. There work takes time and links reorder, while a thousand tests assert to the millisecond, and hand-played peers have no place. Each would have to be rewritten, with nothing to compare it with |
| One scheduler, with hooks for costs | Only sketched. The simulator queues inputs by source, delays actions and crashes between them. About 40 shared lines would have had a hook on each, and either every seed or every script would have changed its meaning |
| One world without costs, whose machines, restarts and checker the simulator shares | Built, as `lab/world` |

So two schedulers are left of six, and one checker of invariants. The simulator still judges receipts itself, since it counts stamps that no origin handed out and knows which losses excuse one. The two notations for scripts also stay: one edits messages and sizes floods within a round or two, and the other moves partitions and keys over twenty. They now share only the kinds of restart and the sets of hosts.

## It saved no lines

| | Before | After |
|---|---|---|
| The rigs of single rules | 1,862 | 1,599 |
| The search over periods | 3,347 | 3,011 |
| The fuzzer's run | 339 | 229 |
| The simulator | 9,750 | 9,255 |
| `lab/world` | | 1,813 |

The estimate had been a saving of 2,000 to 3,000. But a driver was about 100 lines, and the rest of each rig is what its tests ask for. A checker that needs no plan must learn whose each key is, and follow voidings. The gain is that every test holds every invariant. The quick tests of the protocol take 191 core-seconds for 184, in one run each on a busy machine.

## Showing that no case got weaker

A test that passes on a new rig may have stopped doing what it was for. So a temporary patch logged each authority's documents, answers, refusals, losses, pledges and views, with their times, on the old rigs and on the new.

Of the 1,035 tests that log anything, 1,021 did the same to the millisecond. One had signed a list with a relay in it twice, which the checker refused, and it was corrected. In the other 13, hosts that act in one instant do so in another order, and a few documents come from another peer or a moment apart. The simulator's counts were the same on one seed of each family.

**That comparison caught a mistake that no test did.** At first all inputs of one instant shared a tick, as in three of the old rigs. But in the tests of hidden documents a liar announces a document and sends its body in one instant, and the body counts only after the tick that asks for it. No hidden document was taken any more, and three tests passed without their attack. Those tests and the fuzzer now give each message a turn, and the three assert that a document was taken.

## What the checker found

It found no fault in the product. At first it failed 83 tests.

| Cause | Answer |
|---|---|
| The test goes beyond the assumed faults: mostly a snapshot beside two liars, or an order to go on without peers | It names the checks that it excuses |
| The test founds its network anew, or signs for a liar | It tells the checker |
| The checker kept pledges from before a voiding, and didn't count a thief's commits | Corrected |
| The checker wanted an upload kept for 168 final documents after the first that shows it. The product counts that one among the 168 | Corrected. No run of the simulator is long enough to have shown it |

The simulator gained the check that a final document stays. It then failed 7 of the 25 seeds in which all nine lose their disks. None had a cache, so no copy was left, and that is now excused.
