# Who is to blame for a late round

**Problem.** After a missed list, operators need one place that says who was missing, at which step and for how long. An
authority has only the times at which *it* first saw each step, and it may itself be the one that was away.

**What a step is measured from.** The first version (`adce4c1`) measured every vote from the cut. With four of nine paused for
30 s at a 4 s period, the five that ran named exactly those four. But a paused one, once resumed, said that all nine had not
voted for seven periods, and that all nine were 2 s late in the eighth: it had read its peers' votes late, and took that for
their lateness. I had assumed that choosing a good reporter would be enough. It isn't, since the operator of the paused authority
reads their own page first.

| Measure a step from | Result |
|---|---|
| The cut | The reporter's own stall is everybody's, as above. And one late vote makes every later step late |
| The sixth authority to take it | Not built. The authority that holds up a round *is* the sixth, so it would never be late |
| The first authority to take it; only our own vote from the cut | Kept (`117c9ed`). A reporter that saw nothing blames only itself |

In a round with no document, only the first step without a quorum is owed. Otherwise the five who voted would be missing at
prepare, which they could not have reached.

**Whose account `status` shows.** The first to answer may be cut off, or lying. The command asks all nine and shows the account
whose per-round verdicts most others share. Taking the median by number of accusations was dropped, with no commit: a liar can match the number
and change the names.

**Keeping it cheap.** The routes are public. A cached page would not cover searches, and a request limit alone would not cover a
search of a large list, so each route has one allowance that counts both: 50 ms a request, or twenty times its processor time if
that is more. Wall time was not used, because one stall of the host would lock its operator out for twenty times as long.
`wrk -t1 -c32 -d10s 'URL/?q=zzzzzzzz'`, on a development build with 200 relays and a busy host, sent 606,891 requests: 260 were
served, for 0.42 s of the `insight` thread. The price is that a flood of one route hides that route.
