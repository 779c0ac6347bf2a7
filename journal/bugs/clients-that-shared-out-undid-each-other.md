# Clients that shared `--out` undid each other

**Found by** two models that tested the manual's sentences on `--out`. Release 0.6 behaves alike.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a slow clock, a client with a lagging mirror replaced another's list with the one before | A later list stayed only once it had begun by this client's time | It stays unless it is over two periods ahead, which is the rule for an import | `a_later_list_stays_though_a_slow_clock_has_not_reached_it_unless_it_is_far_ahead` |
| `fetch --annex` left an old annex beside the later list that another client had written | It returned as soon as it saw that list | That list takes the place of its own, and the usual steps follow | `another_lists_annex_goes_from_beside_a_later_list` |

**Cost.** If a clock was ahead and is set right, the file keeps a list that is up to two periods early.

A list of the far future that a run without `--out` had given up stayed in the file. That [was fixed later](a-void-list-outlived-its-voiding-at-a-client.md#what-those-fixes-left).
