# What the fixes after release 0.6 cost

`lanternway-lab run scenarios/herd/default.toml --shrink 2` ran on real sockets and 32 idle cores, with release builds of 67056cc8 and 0ef6c638 in turn. The seeds were 71300 to 71302, and the checker passed each run.

| p99 wait in seconds, by seed | 0.6 | With the fixes |
|---|---|---|
| Warm | 0.744, 0.728, 0.712 | 0.752, 0.728, 0.704 |
| Cold | 1.776, 1.824, 1.696 | 1.808, 1.776, 1.712 |

So they cost the main job nothing that three runs can show. Each bug's entry has its other costs.
