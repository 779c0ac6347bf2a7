# What a restart recovers

A [reading](a-second-reading.md) left three faults around restarts. Each had a test of a single rule that showed it.

## The order of asking

A certificate takes 3 kB besides its descriptors, and an authority asked for uploads in order of digest. So nearly each came in a certificate of its own.
Peers now name uploads certificate by certificate (2f68e1a), and a vote's are asked for in the order of its voter's roll (f6ebae6).

| Case | Before | After |
|---|---|---|
| Catching up on 8,000 uploads, whose certificates take 1.35 MB | 26 MB | Under 1.7 MB |
| A vote that names them | Not measured | Under 1.5 MB |
| `wiped-in-a-round.toml`, where both happen at once | 18.9 MB from one peer, and not ready after 13 s | 2.3 MB in all, and ready after 5.7 s |

Answering with whole certificates would need no order. But a vote that named one upload of each could then draw 64 times what a share had paid for.

Reading the code showed three more costs, which all grow with the list. An answer of megabytes was sent again each second while it was on its way. A peer was asked
anew every 5 s though its certificates were coming. And spreading fetched the same uploads beside catching up.

A reader then found that spreading forgot what it had asked for whenever the peer's allowance ran out. Each bit of room drew the whole request again: 512 uploads were asked
for 35,657 times in 1.5 s. With liars' stamps at each authority, and one of the last six cut off until shortly before the cut, that cost a period in the simulator. What was asked for now stays wanted.
The same reader had uploads stamped in rows of 64 and again in columns. They were told of by row and served by column, which took 12.4 MB for 2.6 MB of shares. The first certificate is now the one served.

## Shares

A restart gave each origin a new share for the same cut. I first meant to work the shares out from the stored certificates. But that forgets how much had drained,
so a restart late in a flooded period would have stopped honest origins until the cut. One record with each origin's backlog is now written with the stamps (3e1038f).

## Whom to believe

An authority can't know what it stamped before it lost its disk, so it stamped whatever a peer named. A liar could thus put any amount into its next vote.

| Option | Verdict, on paper |
|---|---|
| Count a peer only if what it names fits a share | Liars can have each honest peer stamp 2.9 MB alone. Then no five peers count, for two periods |
| Believe what enough peers have fetched | Liars give it to three honest peers, and the other two must fetch it in the round |
| Recover only what a peer shows our own stamp for | Every stamp would go to all nine and onto their disks, and a crash just after stamping would lose it |
| **Recover what three peers name, and one share of the rest from each** | Chosen. One of three is honest, so that upload is spreading already |

That alone would weaken promise 3, for an upload with only one or two holders in reach. So a peer also names what the asker once told it of, and names that first.
Peers that only fetched an upload now give it back too, which they never did. What remains is stated with the promise: the upload must be unknown to all but two
of the peers that answer, and each of those must have more than a share of such uploads.

## A rule that was kept

With short votes, `piled-stamps.toml` is on time even if an origin isn't charged again for what a document leaves unlisted. The rule stays, because the peers' copies of those
uploads can be made to expire together, and they must then be fetched within one period. That case is by argument, and only the rule's own test covers it.
