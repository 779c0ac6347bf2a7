# Why dead guards and bytes were left

[The table of the herd](where-the-time-goes.md) shows two more gaps: the warm tail when guards are dead, and the bytes that the links carry. We stopped work on both, and this is what stands in the way.
A model that studied where speed could be won took these measurements on release 0.6 (67056cc8). **All are simulated,** on shrunk loads, and none was repeated on sockets or on later code.

## Dead guards

The load is `third-fails.toml --shrink 4 --set clients.count=60000 --set clients.cold=0.0`, which leaves the live links room. Waits are warm p99 seconds on seeds 1 to 3.

| | Wait | Guards that see a client 0.7 to 1.5 s away, on seed 1 |
|---|---|---|
| Floor | 0.25 to 0.4 | |
| Release 0.6 | 1.0, 2.2, 2.1 | Two |
| With `FAR_PATIENCES` set to 1, so that the third guard is asked sooner | 0.9, 1.4, 1.0 | Four |

The tail is that one wait, which applies only while no server has answered. **Two silent guards look exactly like a long path,** so asking sooner shows every far client to twice as many guards. That is privacy paid for time, and we don't pay it.

The other ways out were only read in the code, and not tried.

| Idea | What stands in the way |
|---|---|
| Use the measured round trip | It is used already, but two silent guards give none |
| Store a round trip between downloads | It is a mark that guards can set and read back |
| Heed ICMP errors | They are heeded already, and a silent guard sends none |
| Ask a witness sooner | A warm client asks none until its guards have failed, for the same privacy |

## Bytes

This is `grown.toml --shrink 3` on one seed, and not the full-size run.

| Of the bytes sent | Share |
|---|---|
| Bodies | 82.3% |
| Padding, which hides the lag | 8.7% |
| Headers | 3.7% |
| Repeats, with hedges and sealing | 2.4% |
| Control | 1.2% |
| Losses | 1.0% |
| Unread | 0.7% |

Bodies, padding and headers are 94.7%, so a perfect client and cache would save a twentieth. The bodies themselves are [near their entropy](long-lags-are-near-their-entropy.md).

| Of what is read in the failing hour | Share |
|---|---|
| Snapshots, for 3% of the clients | 54% |
| Deltas of lag 1 | 2% |
| Of 2 to 6 | 10% |
| Of 7 to 12 | 8% |
| Of 13 to 24 | 12% |
| Older ones | 14% |

So no work on the usual delta could show. Only holding less would save much, which is what [maps](the-grown-network-with-maps.md) do.
