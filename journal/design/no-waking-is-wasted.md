# No waking is wasted

## The problem

Five wakings of 20 s at 100 kbit/s fetched 1.28 MB of a list of 473 kB, and got nothing. There were three causes.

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
| Whole quarters | 4 | Everything, in a waking under a quarter |
| **The roundest number of blocks within an eighth of the gain** | **22** | An eighth at most |
| Every block up to the first gap | 64 | Nothing more |
| Every block that has come | 2^64 | Nothing |
| An erasure code, of which each waking fetches a random stretch | About 4 | An eighth. But it needs four times a cache's memory, and no mirror or stock server could serve it. Not built |

So a server can now choose among 22 marks and not 4, or 8 at a mirror. Over several wakings it can reach any of the 64. The mark lasts for one download, and every value is also left by honest slow lines.
A resumed snapshot also shows the period in which it began, to its sources and to the path.

## A liar's bytes

What is kept follows the update that is being fetched, so false bytes make way as soon as a true update leads. They are dropped when they have all come and fail, or when a second source gives another outline for that period.
One source's update replaces an earlier waking's only after 6 s, by when others have been asked.

## One source at a time

With all that in place, a client with several sources still kept one or two blocks of a waking. The scheduler dealt runs of blocks to eight caches, whose replies filled the line's queue and made each other look late.
What did come lay beyond a gap. So on a thin line one source now sends all, in order, for the first 12 s, or 30 s if the download is resumed.

At first only a resumed download did that. But a first waking then kept nothing, so there was nothing to resume. With it for all, trickling hinted caches held a new client for 35 s, so the client's own sources get a short trial.
Sources that are all slow, each by itself, still cost a download up to those times. The table below was measured with 30 s for both.

## Figures

`lab/herd/src/wakings.rs` runs the real client and eight real caches in virtual time, with lists of 8,000 relays, 96 kbit/s and round trips of 350 ms. These are all the bytes sent, as a multiple of one download and the deltas since, in single runs.

| Wakings | One source | Several sources |
|---|---|---|
| 20 s, a day apart | 1.14 to 1.17 | 0.8 to 1.7 |
| 10 s, a period apart | 1.25 to 1.95 | 1.3 to 1.6 by datagram. On streams, three of four cases weren't done in ten wakings |
| One sleep of nine periods | 1.00 | 0.6 to 1.6 |

A figure under 1 means that the one download wasted more than the wakings did. The aim of 1.3 is met with one source and wakings of 20 s, and not always otherwise.
Each waking loses what is on its way at the kill, and half a block. On a stream, each answer also brings a delta's first window again. A question for the outline alone would save that, and wasn't built.

A stranger who asked one cache for goals for a minute was served 185 times, which took 20 s of its core. That is the share and the 4 s that it may use ahead. No answer took over 0.8 s.
