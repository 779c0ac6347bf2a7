# One judge of the time

## The problem

The client judged the time in five places: `clock`, `future`, `settlement`, `mirrors/slow_clock` and `refresh`. Each read clocks and asked servers between its verdicts, so no rule could be read or tried by itself.
They had drifted apart. Two asked in different ways whether a list had proved the clock slow. One compared what a server had said at the time, and the others what its clock says by now, so a download of over 5 s could make an honest server a dissenter.

## Options

| Option | Verdict |
|---|---|
| One interval, which all evidence narrows, as a model's review proposed | Not built. Evidence here can be false at every rank: signed lists may be early, and the authorities' word must then widen the interval again. It would be the proven time under another name |
| One rule for a slow clock at caches and at mirrors | Not built. At caches the client moves on only to avoid an expired list. With the mirrors' rule, two caches could make it switch a third of a period before everyone else |
| The median of mirrors' dates, as for servers | Not built. Two fast dates of three would move the client, where today all must agree |
| **A plain value that holds what the client knows, with every verdict as a function of it and of servers' words** | Chosen |

`time/judge.rs` has no clock and no I/O. All words are brought to one moment first, and one test says whether the clock is proved slow. `time/doubts.rs` acts on the verdicts, and bounds how often anyone is asked.

## What it gained

It is no shorter: the review hoped for hundreds of lines, but nearly every rule answers a different liar. Two rules went. The client's 190 tests of clocks, mirrors and annexes passed unchanged.
