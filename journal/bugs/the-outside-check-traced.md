# The outside check of the deadlines, traced

**Found by** a model's check of the promises on real processes, which excuses nothing that the first specification doesn't. On release 0.5, 30 of the 203 lists that were owed came late or never.

With the same seed at cb69a8ab, on eight cores that it often filled, 28 of 204 did. It judged 38,217 receipts and 20,878 fetches, and found no other promise broken.

I read the authorities' logs, or the plan of faults, for the 26 of them that the check printed.

| Lists | One of the last six had | The wait |
|---|---|---|
| 21 | Lost its disk | [It needs a sixth peer](../design/proofs-of-the-limits.md#a-lost-disk-among-the-last-six) |
| 4 | Rebooted in the round | [It sits that out](../design/proofs-of-the-limits.md#a-reboot-in-the-round) |
| 1 | Taken a dead leaver's seat | [It needs a sixth peer](../design/proofs-of-the-limits.md#a-seat-whose-other-holder-is-dead) |

The runs with liars looked like catching up under junk, and like a divided hand-over. That guess was wrong: the junk cost no list in the periods without a lost disk.

Lost authorities seemed to need 3.3 s to catch up. That is the check's own schedule: it brings the other three back about 3.2 s after the cut, just past the deadline, and most of the lost were ready within half a second of that.
One that has only just started also waits until 10 s have passed, unless all eight peers answer, since a batch that it stamped before the loss may still be open.

## After the last fixes

On twelve cores, which it still often filled, that seed had 30 of 202 lists late or missing at 24deaebe. The fresh seed 708336 had 29 of 206 at 6a0dbcea. Together they judged 100,889 receipts and 42,101 fetches, and found no other promise broken.
The check printed 54 of those periods. In 52, an authority logged that it had lost its memory or sat the round out. In the other two, the plan brought one back with an old or empty disk just after the cut.

Another model's check, on that fresh seed, judged 155 lists, 5,886 receipts and 7,241 fetches against 164 promises. Of those, 151 held, two held but for known limits, and nine went unchecked. Two failed on [a return after a voided drop](a-voided-drop-lost-the-return.md#what-remains).
