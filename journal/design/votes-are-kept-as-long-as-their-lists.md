# Votes are kept as long as their lists

**Problem.** Authorities dropped votes after 48 lists, and an archive planned to fetch them within the same 48. With no slack, [a liar that was asked first](../bugs/nine-sources-sent-the-same-votes.md) or a broken download lost the oldest for good. Two changes of the archive's schedule had made that worse.

**Decision.** Authorities keep votes for 168 lists, as they keep the lists. The archive still aims at 48, and what it has let pass that time comes first for as long as it is kept. It owes the votes of the 48 periods before its first start, and all later ones. ([It now owes all that are kept](../bugs/a-new-archive-let-the-oldest-votes-expire.md).)

## Size

The first two rows were measured once with `up`, in the steady periods of the first eight. The liars' row is the limit on a vote's columns, 12 bytes an entry, for two votes.

| | 8,000 relays | 50,000 relays |
|---|---|---|
| The first list's evidence | 5.7 MB | 42 MB |
| Each later one's | 0.58 to 0.64 MB | 3.0 to 3.9 MB |
| What two liars can add | 0.2 MB | 1.2 MB |
| 168 lists, with both | 141 MB | 0.71 to 0.86 GB |

The first estimate was 50 MB, which went by the archive's compressed files. The former limit of 256 MiB would have held 52 to 64 lists at 50,000 relays, so it is now 1 GiB. That limit had also bounded what slow readers hold in memory. They now have 256 MiB for the last 48 periods, as before, and 128 MiB for older ones.

## Schedules

These are simulated, with nine sources behind one link and liars who are asked first and trickle. The archive starts 46 lists behind. The load is the share of the link that new votes take. Each cell has the lists whose votes were lost with two liars.

| Rule | Load 0.4 | 0.6 | 0.75 | 0.9 |
|---|---|---|---|---|
| Kept for 48 lists | 2 | 2 | 2 | 2 |
| Kept for 168; overdue ones come first if older votes are held | 0 | 0 | 0, after up to 127 periods | 2 |
| The same for all that were due at the start (chosen) | 0 | 0 | 0, within 46 | 0, within 56 |

Longer keeping alone was tried in runs of 100 periods. It mended loads up to 0.4. Above that the overdue votes waited behind all others, which at 0.9 would take over 400 periods.

Treating 168 as the deadline was not built. It only moves the edge, and the waits that grow with the time left would let a liar delay votes 3.5 times as long.

## What remains

Votes from before the owed ones are fetched when the link is idle, and a liar can cost one of them. In 2 of 15 runs that started 168 lists behind, that left a gap of one list before the owed ones. A flood of uploads that keeps a period's evidence above 6.4 MB shortens the week. At 50,000 relays, strangers who read 128 MiB slowly from every authority keep an archive from its overdue votes meanwhile. Neither was run.
