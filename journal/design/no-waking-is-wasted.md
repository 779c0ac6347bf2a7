# Wakings add up across periods

## The problem

Five wakings of 20 s at 100 kbit/s fetched 1.28 MB of a list of 473 kB, and got nothing. There were three causes, of which the second stays.

1. What was kept was of use only until the next list came out.
2. Only whole quarters were kept, so a shorter waking kept nothing.
3. A list that came late might not be named, so the next download was as long again. That is why [an earlier prototype](../bugs/a-long-delta-begins-again.md) failed.

## Across periods

| Option | Why not, or why |
|---|---|
| Long bodies lead to a daily list, and a delta follows, as at a mirror | Nothing is built on request, and resuming shows only a day. But every new client pays up to 5% more for a list and 12% for a map, and a second decode. Calculated, and not built |
| The client stores the outline, and asks for its ranges | No server would vouch for it any more, and the scheduler would need offers that nobody described |
| Keep the bodies that were served | Their presence shows which lists clients held, and a stranger can push them out |
| **The question names a goal** | The download is an ordinary one for an earlier period, and a second follows. The scheduler is unchanged, and an earlier server ignores the goal |

The client keeps a goal only if its own clock chose that period. So the list is no server's choice, and may be named when it has come, though it has expired.

A cache can't build these ahead: there are 168 goals for each of 770 bases. They get a quarter of its time and 128 MiB, counted until the last reply that uses a body has ended.
A stranger can use that share up with about one question a second. Clients of that cache then begin again in each period, as they used to, unless another has room.

A delta is built anew for each question. With a store of them, whoever saw a client's question could ask for each base of its bucket, and find the one that comes at once.

## How much is kept

A server can choose where a download stops, by its pace or by a stall, and know the client later by where it goes on. Quarters allowed four such marks. The two aims conflict:

1. A waking brings `g` bytes from one source. If all wakings together are to take at most 1.3 times the bytes, the next must ask for no more than `0.23 g` of those again.
2. So two clients whose wakings brought `g` and `1.3 g` go on from different places. A slow line and a server that feigns one look the same.

From one block to 64, that makes at least 16 places, for any client that fetches ranges in order.

| Option | Places after one waking | Loses |
|---|---|---|
| **Whole quarters** | **4** | Everything, in a waking under a quarter |
| The roundest number of blocks within an eighth of the gain | 22 | An eighth at most |
| Every block up to the first gap | 64 | Nothing more |
| Every block that has come | 2^64 | Nothing |
| An erasure code, of which each waking fetches a random stretch | About 4 | An eighth. But it needs four times a cache's memory, and no mirror or stock server could serve it. Not built |

The second was built, and is [a patch](no-waking-is-wasted.patch). It lost, since no gain may let a server learn more about a client, and time gives way. So a waking must still bring a quarter, or an eighth from a mirror.
At 128 kbit/s and 50,000 relays, 30 s does that for a map, and not for a whole list.

A resumed snapshot does show the period in which it began, to its sources and to the path. No server chooses that.

## A liar's bytes

What is kept follows the update that is being fetched, so false bytes make way as soon as a true update leads. They are dropped when they have all come and fail, or when a second source gives another outline for that period.
One source's update replaces an earlier waking's only after 6 s, by when others have been asked.

## One source at a time

With all that in place, a client with several sources still kept one or two blocks of a waking. The scheduler dealt runs of blocks to eight caches, whose replies filled the line's queue and made each other look late.
What did come lay beyond a gap. So on a thin line one source now sends all, in order, for the first 18 s, or 30 s if the download is resumed.

At first only a resumed download did that. But a first waking then kept nothing, so there was nothing to resume. With it for all, trickling hinted caches held a new client for 35 s, so the client's own sources get a short trial.
Sources that are all slow, each by itself, still cost a download up to those times. With 12 s, a first waking on streams could end short of a quarter every time.

## Figures

`lab/herd/src/wakings.rs` runs the real client and eight real caches in virtual time, with lists of 8,000 relays, 96 kbit/s and round trips of 350 ms. These are all the bytes sent, as a multiple of one download and the deltas since.

| Wakings | Quarters: one source | Several | 22 steps: one source | Several |
|---|---|---|---|---|
| 20 s, a period apart | 1.09 to 1.31 | 0.7 to 2.8, median 1.33 | 1.09 to 1.18 | 1.06 to 1.48 |
| 25 s, or 20 s with 22 steps, a day apart | 1.15 to 1.28 | 0.9 to 3.0, median 1.27 | 1.14 to 1.17 | 1.20 to 1.73 |
| 7 s, a period apart | Never done | | Done | |
| One sleep of nine periods | 1.00 to 1.56 | 0.8 to 1.3 | 1.00 to 1.03 | 0.9 to 1.4 |

Quarters had three runs, and the 22 steps one, on a somewhat earlier scheduler. On real sockets at 100 kbit/s, wakings of 10 s got a list of 464 kB in the eighth with 22 steps, for 951 kB. The first two kept one block between them.

A figure under 1 means that the one download wasted more than the wakings did. The aim of 1.3 is about met with one source and long wakings, and only in half of the cases with several.
Each waking loses what is on its way at the kill, and what follows its last quarter. On a stream, each answer also brings a delta's first window again. A question for the outline alone would save that, and wasn't built.

A stranger who asked one cache for goals for a minute was served 185 times, which took 20 s of its core. That is the share and the 4 s that it may use ahead. No answer took over 0.8 s.
