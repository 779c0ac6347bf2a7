# What had a deadline waited behind a herd's refusals

## The problem

Two loads showed it. In `scenarios/herd/late-list-catching-up.toml`, clients spill onto the authorities. The next list was signed in under a second, and was seen to be served up to 7 s after its deadline.
In `busy-caches-lose-running.toml`, honest caches failed their test downloads, and eight of twelve lost their whole weight. One earlier run had also lost `Running`, which ours didn't.

The cause was one. A reply's head took its turn in a queue that refuses nobody, and so held thousands of clients' 503s. A new list's body had a queue of its own, but its head waited there, as did receipts, probes and status.

## Fix

`crates/server/src/server/precedence.rs` now decides [the order](../../docs/http.md#under-load). Each row has a test in virtual time, which fails without that change alone. On sockets we measured them only together.

| Change | Why |
|---|---|
| The host's short replies, and heads for servers and followers, go first. Clients' heads and refusals go after new lists | The cause above |
| An authority's test download goes as a new list does | It was a client's small reply, and so was refused at 30 ms. A cache without weight then also lost its own place as a follower |
| A listed cache's snapshot has a queue ahead of clients, and behind deltas | It waited with cold clients for up to a minute, while a fallback's held up the deltas |
| A server's texts and history count against its share as a client | They left it in debt for up to 10 s, and its next delta waited for that |
| Fallbacks and authorities at one address have a share each, up to half the link | On one machine all twelve, with the observer and the relays, had 4.7%. This matters mostly to test networks |

## Figures

The machine was badly oversubscribed, and in most runs servers waited for a core for over three quarters of the time that they wanted one. Each cell has seeds 1, 2 and 3. Times are in seconds.

| The late list, with `--shrink 10 --set run.relays=400` | Before | After |
|---|---|---|
| Authorities seen to serve the late list | 0, 0, 0 | 9, 8, 9 |
| The next list, from the cut until the last authority served it. The deadline is 7.5 | 9.6, 14.7, 14.3 | 0.8, 1.4, 1.2 |
| From its signing until the caches had it | 5.5, 5.6, 6.9 | 0.6, 0.4, 0.3 |
| The median receipt, in a run with no quorum for a quarter of its time | 9.9, 9.2, 9.7 | 4.4, 0.17, 0.08 |

With `--shrink 3` and 1,300 relays, the second row was 0.16, 7.75 and 0.13 after, and 25.0 in one run before. The generator was over 0.3 s late in the two slow ones.

| The busy caches | Before | After |
|---|---|---|
| Most caches without weight in one list, of twelve | 8, 8, 8 | 0, 0, 0 |
| From signing until the caches had a list: median | 2.4, 5.9, 3.4 | 0.3, 0.4, 0.6 |
| The same, at worst | 12.0, 11.9, 11.9 | 2.7, 1.3, 9.9 |
| Clients served, of 25,500 | 6,862, 6,834, 7,121 | 6,755, 7,077, 6,854 |

The 9.9 s failed that run's verdict on caches. Its generator was 0.2 s late, and we haven't shown that this was the cause.
With an `always-busy` and a `silent` cache added, two caches lost their weight, one of them `Running` too, and the other ten kept both.

## Options

Only the first was built.

| Option for the test download | Verdict |
|---|---|
| The cache serves it ahead of clients | Taken. A bad cache could [tell the testers apart](a-cache-that-serves-only-its-testers.md) already |
| Count "busy" as a pass, or as no finding | A cache that says nothing else would keep its weight for ever |
| Excuse "busy" for a few periods, or try more often | An overload can last longer, and tries add to it |

## Wrong guesses

- We took the delay for the build of the new delta behind clients' builds. That one has always gone first.
- We expected the order to cure the whole load of 20,000 clients. It didn't, as follows.

## What remains

At full size twelve shared cores couldn't run the lab. The generator was over a second late, and the last authority served the next list after 7.7 to 28.5 s in four runs, against 12.5 s, 14.9 s and never in three before. One run of each had uplinks five times as wide.
Those runs can't judge the change. But one showed a real limit: an authority that is starved of processor time has a full accept queue in the kernel, which is served in order of arrival, and a testimony took up to 7 s.
In another that queue was short and replies were as slow, which we haven't explained. A listener and a thread of their own for known servers would be the next thing to try.

The lab doesn't shape traffic among servers, so no probe is lost on a cache's full inbound link there. A cache of release 0.4 still sheds test downloads.
