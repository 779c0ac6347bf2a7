# Release 0.7, checked from outside

A model that wrote none of the fixes recorded clients under load and faults on 92f09b46, on fresh seeds. Compilers took up to 18 of the machine's 32 cores meanwhile. Only the fix for [late stalls](servers-that-stall-late-hold-a-new-client-for-minutes.md) came later, and the undoing of [one for slow clocks](a-slow-clock-spent-a-caches-cap.md).

| Load | Receipts | Fetches | Late or missing lists |
|---|---|---|---|
| `checker/promises.py`, seeds 772301 and 772411 | 15,332 | 31,859 | 3 of 79 |
| An independent load with harsher faults, and liars | 36,447 | 20,782 | 31 of 207 |

There was no second list, no wrong answer, and no lost receipt within the promised faults. Where six or more disks were lost at once, 170 receipts were lost.

The three late scenarios were starved of processor time, and passed when they were played again. Of the other 31 lists, 30 match [proven limits](../../docs/proven-limits.md): 22 followed a lost disk, five a reboot, one a dead leaver, and two a server's recovery. The last looks starved.

About half of the manual's promises were not judged by any of these runs. The record showed one new bug, that [no stream opens when datagrams stop](no-stream-opens-when-datagrams-stop-in-an-outage.md).
