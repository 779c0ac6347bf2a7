# A generator that keeps time through failures

Most runs with failures were void: the generator started clients over 0.1 s late. Retries multiply its work just when the machine is busiest, and a late generator causes more retries.

## What was changed

1. **Shared questions.** Over a quarter of a late generator's time was X25519, as its prepared agreements had run out. Light clients now share one sealed question for each server and ask. A cache remembers a question together with its address, so it still makes every agreement. Preparing more beforehand wasn't tried: a collapse needs thirty for each client.
2. **A trunk.** Light clients' datagrams go to the link in batches on one stream, with no socket each. A shared socket would still have sent every datagram through the kernel twice. Delaying inside the generator would have needed the servers' queues in shared memory.
3. **The history from disk.** In `grown` a cache took 40 s to build the 48 old lists for the generators, one after another, and the warm-up has 25.
4. **Priority over servers.** In `grown`, the servers build long deltas during the wave, and the machine was over 90% busy. What caches lose by this is reported as `caches_starved`.

## Results

Each figure is one run on 32 cores with simple paths: the p99 lateness of the generator and of the link, in seconds.

| After | A late list, 100,000 clients | `grown` | `small-caches`, `cpu = 0.5` |
|---|---|---|---|
| Nothing | 9.0, 0.002 | 7.6, 0.003 | 0.019, 0.002 |
| 1 and 2 | 2.1, 1.4 | 0.8, 1.5 | 0.003, 0.002 |
| 3, and 24 generators for the late list in place of 12 | 6.6, 1.2 | 0.48, 0.8 | |
| 4 | **0.008, 0.007** | **0.013, 0.002** | |

- Changes 1 and 2 were measured only together. In `small-caches` they cut the generators' time by a third, and the link's by a quarter. I expected them to be enough, but in a collapse the rest of the machine is the limit.
- More generators didn't help. The last two rows of the late list used `--shrink 2`, which also halves the uplinks.
- The last row also has the cache's faster X25519, so its late list doesn't show change 4 alone.
- In that row caches waited for a core for 45% and 25% of the time that they wanted one. The late list still took 4.3 s and 16.3 requests, where the simulation gives 4.1 s and 16.
- After change 3, `third-fails --shrink 2` was 4 ms late. It gave 2.14 s warm and 6.34 s cold, and its full simulation gives 2.11 and 6.21.

## What remains

- `all-caches-restart --shrink 2` is still void, by 1.2 and 4 s. Its three million requests fill all 32 cores.
- On sockets, `grown` gives 9.3 and 20.7 s warm, and 19.2 and 47 s cold. The simulation gives 2.1 and 10.1 s warm. A profile of a smaller run showed the servers building deltas for 15 to 25 s of each wave, since only lags up to 12 are built ahead. That work is free in the simulation.
