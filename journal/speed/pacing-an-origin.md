# Pacing an origin

## The problem

An uploader with no liar's help could have a listed relay's new key refused. The [search](../design/searching-for-lies.md) found one way: 48 full batches
could wait on an origin's link, which sends in order. A [reading](../design/a-second-reading.md) suspected another: each range could take an eighth of what was
left of the origin's share of stamps, so some 75 in turn could leave nothing. A share that is full stays full until the cut, since it drains exactly as fast as it shrinks.

Both are queues that serve whoever comes first. The origin had three rules in front of them, and the proposed fix added a fourth.

## One queue

| Option | Verdict |
|---|---|
| A fixed window of 96 kB, divided by address like the other limits | Honest uploads took 0.9 s in `full-link.toml` and 1.5 s in `revised-newcomers.toml`. But a range could always add one upload, so enough ranges still fill it. It leaves the share as it was, and holds an origin to 480 uploads a round trip |
| **One fair queue, let out as fast as the link and the share allow** (3e1038f) | Chosen. It replaces the limit of 48 batches, the limit of 3 in a round, and the division of the share |

The window is what got receipts in the last second, so it doubles with each exchange on a fast link. Its least size decides the wait on a slow one:

| Least window | `full-link` | `revised-newcomers` | Certificates sent in `full-link` |
|---|---|---|---|
| None | 8.1 s | Refused | |
| 96 kB | 3.2 s | 3.1 s | 39 MB |
| **48 kB** | 1.5 s | 1.8 s | 24 MB |

At 96 kB a batch took just over the 1.5 s after which it is sent again. On loopback the window costs little, if anything. The first two bursts of
`scenarios/upload-burst.toml`, three runs each on 32 idle cores, gave 8,615 to 9,263 receipts a second at 2f68e1a and 8,370 to 8,693 at 3e1038f.
The medians differ by 3.5%, and the ranges overlap.

The origin uses only half of what its share would carry by the cut. The room that it keeps back comes free as the cut nears, so it always has 12 kB a second.

My first queue let its clock jump to the turn that was last served. A hundred ranges with long descriptors all had the same turn, and a short upload
that came a moment later waited for all of them. The clock now advances as if each upload's bytes were divided among the ranges that wait.

## Whose account counts

Each authority gives an origin's share back when all nine have told it of an upload. I first paced the origin by its own account. But liars can tell the
origin and nobody else. It then ran at full speed until its share at every peer was full, and `shares-given-back-at-one.toml` had an honest upload refused.

| Option | Verdict, on paper |
|---|---|
| Never give a share back | Much simpler, but one origin could then take only 4,000 uploads at once |
| Let peers keep half back too | Two honest peers can be left with a queue of 10 s, which is needed once the liars fall silent |
| Peers say how much they gave back | A certificate that was sent twice is given back twice |
| **Peers say how much is still used, and the origin believes only a decrease** | Chosen. A liar gains nothing that silence wouldn't give it |

A peer says so only when the difference is 6 kB, so a trickle of uploads draws no further message.

## Relays that answer slowly

Reading the new rules as an attacker showed a way round both the window and the share. A batch is certified again whenever more of its relays have answered their probes,
and each certificate carried all that came before. Relays that answered one by one could thus have a batch sent some thirty times over, after it had left the window.
Now a certificate carries only what is new, each waits twice as long as the last, and uploads keep their room while they may be probed.
A batch of 64 such relays draws six certificates (de5ece7). A reader found the same fault at the same time: five batches drew 747 kB to each peer, and a listed
relay's new key was refused. They now draw 120 kB.

## Two floods at once

Each of the scripts so far flooded one of the origin's two queues. `two-floods.toml` floods both, and had an honest upload refused. Batches that a slow peer had held up
all ended within one second, which tripled the window, and each queue then spent the whole of the same share. Now only prompt batches widen the window, and each queue counts the other's.
The slowest honest upload there takes 8.1 s of its 10, so the margin is thin. With one flood and three authorities down or silent it took 1.9 to 3.8 s, with or without junk on the links.

By cb10845, `revised-newcomers.toml` passed even with the window switched off. I did not find out why, so the window's mutant now plays `two-floods.toml`, which fails without it.

## Copies

A repeat of a queued descriptor used to join the first copy. A reader showed that a liar could keep a relay's upload back, and have a copy posted at the end of a flooding address's line.
The relay's own upload then expired with it. Each copy now waits in its own sender's line, and joins another only once that is in a batch.

## What was left without a limit

These were played in the simulator with 8,000 relays, round trips of 280 ms, the liars' longest votes and three bad leaders. The deadline is at 15 s.
Scripts can't express either case, so each needed a one-line change to a copy of the sources. Both ran after votes became short (5e0afcc).

| Case | Last of six serves the document | Slowest honest upload |
|---|---|---|
| Every listed relay moves | 11.7 s | 1.1 s |
| The founding, with 64 ranges posting new keys as fast as they are taken | 11.9 s | 0.7 s |

So movers need no limit. The founding could still make a document so much longer that an authority which has to fetch it serves it late.
But some forty ranges can use up a limit on newcomers, and in the founding that would leave them the only guards. That is the greater harm.

Retirements of unlisted keys have a purse of their own, so using it up touches neither a round nor a listed relay.
