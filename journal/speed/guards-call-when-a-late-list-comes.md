# Guards call when a late list comes

Each watch is now [replaced after a term](watches-that-last.md). Watches are no longer renewed, and no longer replace polls. [The last section](#watches-are-not-renewed) says why.

## The problem

A late list waited for each client's next poll. It reached 99% in 4.1 s, at 16 requests a client. The targets were 1.5 s and 6.

## Options

| | Verdict |
|---|---|
| Poll twice a second with knocks | Not built. It is 10,000 datagrams a second at each cache, for as long as the outage lasts |
| Tell the newest period in an unsealed reply | Not built. A forger could read from the client's reaction which period it wants |
| Keep the download open | Not built. It would hold up every other refresh, and the warnings about a stale list |
| Remember everyone who was told "nothing newer" | Not built. Their addresses are unproved, so forged questions would fill the table |
| A proved *watch* on the socket that got that answer, between downloads | Kept |

The watch repeats the sealed question, which the cache has just opened. The client follows a call with a new question, or the path could replay the old denial with its old time.

## Results

These are from `late-list`, simulated on seed 1 and shrunk sixteen times.

| | Simple paths | True paths |
|---|---|---|
| Polls | 4.06 s, 16.0 requests | 4.06 s, 19.8 |
| Calls at 1.15 times the link's rate | 1.50 s, 8.4 | 2.53 s, 12.3 |
| At 1.5 times, as kept, or 2 or 3 | 1.50 s, 8.5 | 2.27 s, 12.3 |

Those builds also paused their calls while the line was over 50 ms long. Three times that limit changed nothing, so the pause was removed. The next build gave 1.50 and 2.53 s. The report's step is a quarter of a second.

Watches aren't counted as requests. A client sends three of 89 bytes for each poll that it saves, and they need no key agreement.

**The rooflines.** The deltas take the pooled links about 1 s, and a call and its join take up to 0.38 s. Three guards and four fallbacks must each deny the list once, and one request fetches it. That makes about 8, so 6 would need fewer witnesses.

## What liars can do

Two guards that never call hide nothing, since the third does. A lost call costs one interval. If the third is of release 0.4, the polls go on as before. `watching.rs` tests these.

Confirmations aren't sealed. Someone on the paths to all three guards can forge them and drop the calls, until the client next asks its witnesses, once a period. Before, silence would have sent it to them at the next poll.

A watch keeps one port and one question for up to a period. If the client's address changes meanwhile, its guard and the path can link the two addresses. Polls didn't allow that.

## Watches are not renewed

That link between two addresses is something that a cache or the path would learn for a gain in speed, which we don't allow. Ending watches after a sleep narrowed it, but a router can change a client's address while it is awake.
A renewal without the question would still show the port. So a watch is now sent once, just after its denial, and the polls go on as they did. Each leaves a new watch on a new port. That also ends the forger's way to hide a list for a period.

| `late-list`, simulated and shrunk sixteen times | Simple paths | True paths |
|---|---|---|
| Renewed, on seed 1 | 1.50 s, 8.5 requests | 2.53 s, 12.3 |
| Sent once | 1.76, 1.50 and 1.76 s on seeds 1 to 3; 16 requests | 2.78 s, 22 |

So the target of 6 requests is missed by as much as before. With hourly periods each guard is polled every 270 s and keeps a watch for 60, so calls reach at most two thirds of the clients, and the p99 stays near the polls' (reasoned).

Without renewals, a test showed a fault of the polls themselves: beside two liars, a third guard that died hid the list for 37 s. A poll that meets a silent guard now needs three guards' denials.
