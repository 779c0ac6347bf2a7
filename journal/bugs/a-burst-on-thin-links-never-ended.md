# A burst on thin links never ended

Since then, [slower authorities keep up](copies-kept-thin-links-behind.md), the simulator has the pacing, and [slow disks give receipts](receipts-waited-for-later-syncs.md).

## The problem

Five authorities have 0.5 Mbit/s, and 800 relays upload once. The median receipt took 171 s, and the burst ended only with the throttle. At 250 and 100 kbit/s, with no burst, two lists of three were missed and the third was late.
All figures here are from real processes behind the lab's proxies, on three cores of a busy machine. Each is one run, unless it says otherwise.

## The floor

These are worked out from a log of every message's kind and size.

An upload costs each authority about 640 bytes: 220 in its batch, 160 in its certificate, and 32 from each peer that tells of it. A batch costs 2 kB more, or 3 kB while stamps need backing, as in the lab's first periods.
So the burst needs 8 s at 0.5 Mbit/s. The usual 7.5 uploads a second need 38 kbit/s in full batches, and were measured at 180 kbit/s when nearly each had a batch of its own.

A vote has 5 kB, and 11 kB in the first round after a start. The other steps have 6 kB for each peer. That is 88 or 136 kB within 15 s, so no list can be on time below 47 or 73 kbit/s.

## What was tried

Each row adds to those above it. The changes within a row weren't measured apart.

| Change | The burst ends after | The next period's median | Lists on time at 100 kbit/s |
|---|---|---|---|
| None | 252 s | 155 s | 0 of 3 |
| A window on the uploads' lane from its acknowledgements; stale messages and hung-up uploads are dropped; no batch during a round | 105 s | 25 s | 0 of 3 |
| Copies wait for the first origin; timers stretch with the queue; TLS records of one packet; reports leave the round's lane | 96 s | 7.7 s | 1 of 3 |
| A batch takes up the window until it has its receipts; the links are emptied earlier before the cut; a sign of life always goes | 32 s | 0.79 s | 2 of 3 |
| A view more for each leader on thin links; no redialling while other connections show a queue | | | 8 of 8, on two seeds |

[The protocol](../design/the-protocols-rules.md#full-links) has the rules, and [another entry](../speed/figures-of-earlier-releases.md#thin-links) the figures on fresh seeds.
On fast links nothing was lost. Side by side in a shortened `upload-burst`, the median receipt took 3.1 s with the pacing and 3.3 s without, and the best second had 4,903 and 4,253.

## Wrong guesses

- **That an empty outbox shows room.** It was the first design, and gained the least for its size. A batch's first message is a third of its bytes. The rest comes later, and partly on other authorities' links, so fast origins still drowned the slow ones.
- **That uploads alone made the list late.** At 100 kbit/s with a tenth of the uploads it was still missed. A record of 4 kB took 2.6 s, which passed for a dead link. In the 30 s before a cut, handshakes were the largest item at about 139 kB, and each new connection sent the vote again.
- **That a delivered message needs no repeat.** Peers tell a leader what they hold only while they hear it each second. This was seen in the code, and not in a run.
- **That the pause before a repeat could be 3 s at any period.** With periods of 2 s on starved cores, that missed 10 and 12 lists of 37, where the old code beside it missed 1 and 5. It is now three of the protocol's repeats, and a second trial missed 8 and 9 against 5 and 7. So a small cost may remain.
- **That only votes which come after 5 s need a longer view.** With votes of 5 kB they came after 3.3 s. A slow leader's proposal then took 1.3 s, the view ended 0.4 s too soon, and the view changes filled the links for 12 s more.

## Options that were only reasoned

| Option | Why not |
|---|---|
| Take the window from how long batches take | Silent relays and slow disks would shrink it, and small batches help with neither |
| An echo on the uploads' lane, timed by the protocol | It would also time the peer's disk. The simulator would have covered it, which it doesn't now |
| Refuse a copy at once | The relay would run through all nine authorities |
| Send a vote as a delta from the last | It would lower the floor, and needs a new message |

## What remains

- **A slower minority stays behind.** In `throttled-unevenly`, the six faster authorities were on time, and every upload had its receipt within 50 s. The two at 0.3 Mbit/s served each list at least 10 s late or never, until the throttle ended.
  The likely cause is that they fetch what they missed from several peers at once, and that the document waits behind those certificates. That lane has no window. The old code wasn't run on this load.
- **Slow disks still starve receipts.** In `slow-disks`, about 500 came in three periods, and about 1,000 once uploads with too little time left were refused. A batch probably takes about all of its 10 s there.
- **A starved processor looks like a full link.** With the machine's load near 200, three seeds ended the burst within 27 s, but later medians were 0.9 to 9.9 s and one list was 1.1 s late. Two runs at 100 kbit/s were late in the periods in which a merge took up to 9 s.
- The lab's proxies lose no packets, count no TCP headers, and don't throttle the public port. So the agent's slower retries have only a test in virtual time.
