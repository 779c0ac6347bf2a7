# A question is padded to the fragment

## The problem

A question had 2,432 bytes, to earn a delta of 2,215. So a cache that was asked for more than it could send also had a full inbound link. It lost the questions that it should have
turned away, and each loss cost its client 330 ms. Separate machines showed the same at their busiest cache.

## Options

Figures are simulated warm p99 waits in seconds, on true paths and seed 1. The first three rows come from one build, which lacked most [other changes](hearing-every-guard.md).

| Padding at a lag of 1 | Carries | `default` | `lasting-overload`, gave up | Verdict |
|---|---|---|---|---|
| Two parts, as before | 7,134 | 0.82 | 1.0% | |
| One part | 3,519 | 0.67 | None | It doubles the wait for any delta over 3.5 kB, and a real hour's has 2.9 |
| Four fragments: 1,216 and 406 bytes | 4,724 | 0.69 | 2.7% | Kept |
| Five fragments, on a later build | 5,929 | 0.78, against 0.70 for four | 0.2%, against 0.1% | It gains too little |

One part for lags over 12, whose deltas can't fit anyway, took `third-fails-behind` from 6.9 to 7.7. More of each delta was then pulled, behind the whole line of questions.

## The signed list can't tell the length

The plan was a header line with the size of the last period's changes. It wasn't built. The loads that punish a short question have a surge in the very period that is fetched, which no held list foretells.
At longer lags the number of parts would also show the path which list is held. The line would still save a round trip where deltas have 5 to 18 kB for good.

## A wrong guess

Less padding made overloads worse at first: ten times the clients took 13.4 in place of 10.2. I blamed a short part that arrives alone and makes the join pass for a repair. That fault was real and is fixed, but it changed nothing there.

The likely cause is the lab's queue, which counts bytes. Long datagrams always leave it room for a join or a knock, and those of 406 bytes don't. That is reasoned, not measured.
A queue that counts packets would lose joins in either case, so the client was made to survive that.

## What it costs

A delta of 4.7 to 7.1 kB at a lag of 1 takes a second round trip. `third-fails` has one of 4,743 bytes, and went from 2.18 to 2.50 on simple paths.
So a client that has met two silent sources pads for one period more, which gives 2.27. That rule was chosen on this load.

A cache of 0.4 ignores the short part. A delta over 3.5 kB from one then needs a repair, which costs about a round trip and a half. That wasn't measured.
