# A paused cache left its link idle

On sockets, caches with 0.06 of a core left 85% of `lasting-overload` without a list, where the simulation left 30%. [An earlier entry](a-tenth-of-a-core.md) saw the links two thirds idle, and didn't profile it.

## The cause

Under `perf`, key agreements had 4% of such a cache's time. Counters showed a line of 12 s, and yet only 25 replies a second on a link that carries 160.
A process that has a quota runs for a few milliseconds, and then stands still for up to a tenth of a second. The scheduler remembered only 10 ms of unused link. So each run could send 10 ms of bytes, of which offers took the first, and it spent the rest of its quota on reading.
The simulated processor is slow but even, so it never showed this.

## The fix

The scheduler averages the pauses in which replies waited, and may send twice that much of the link at once, up to 100 ms. A server that isn't held up has its 10 ms as before.
`a_server_that_runs_only_now_and_then_fills_its_link_and_does_not_overfill_it` fails without it.

| On sockets, shrunk three times, seed 1, on a busy machine | Gave up of 15,000, before | After |
|---|---|---|
| 0.06 of a core | 12,278 to 13,334 in five runs | 6,079 |
| 0.13 | 43% in an earlier run | 2,491 |
