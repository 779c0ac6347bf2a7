# A bound on the round, in bytes and seconds

## The problem

Promise 2's argument counted messages: one of four leaders is good, so the deadline is met. It ignored what a good leader's view costs.
Writing the table in `docs/promises.md` meant asking, for each wait, how long a liar can make it.

## Fetching

In 0.2 each request for an item made the other sources wait, and a new connection cleared its peer's back-off. So a liar that kept hanging
up was always next. Each source now gets its turn when it is first named, and has its own timer (8d14b8d).

A liar that names an item first still goes first, which costs 0.25 s once. The only way to avoid that is to ask every source at once, for
up to eight times the bytes. It was not built.

## A liar's vote in an honest proposal

The row that had no bound was the follower's wait for the votes in a proposal. A leader already left out *heavy* votes, and I took that
to be enough until I did the sum: two votes of 155 kB, to five followers, over a link that the liars also draw on, is more than a view.
The lie `bulky-vote` does just that. At 8,000 relays and 10 Mbit/s it missed the deadline in four of six placements, and every honest
view before the fifth failed.

The worst placement is an honest first leader and then three bad ones. These are its times from the cut until all six serve the list:

| Change, each added to the last | A quiet period | Every relay uploads |
|---|---|---|
| None (c18d354) | over 15 s | not run |
| The next leader names its votes a view ahead | 14.6 s | not run |
| A seat that has cast two votes is left out | 12.4 s | over 15 s |
| Fetched votes travel on the bulk lane (dbec2a0) | 12.0 s | 12.9 s |

The last row surprised me. The leader's own prepare was waiting behind the votes that its followers had fetched from it.

These were rejected on paper:

| Option | Why not |
|---|---|
| Longer views | Five views of the 3.3 s needed don't fit, and every bad leader would cost more |
| Propose only votes that six say they hold | Liars say so falsely, so three followers may still lack them |
| Send a vote as its difference from the leader's | Liars can have uploads stamped by everyone but the leader, so it bounds nothing |
| A fixed rate of answers for each peer | It would slow catching up on fast links, and gains nothing over TCP's own sharing |

## What still has no bound

A vote grows with the uploads that it names. In the simulator, an uploader with 1,000 wide ranges and no pause made the honest votes so long
that six took 11 s to arrive, and the deadline was missed (dbec2a0). The promises state that as a limit.

## Smaller rows

- A liar could claim one new document after another, and answer each request with a few kilobytes that decode to 48 MiB. A limit on the decoded
  size would also refuse an honest list that has grown. So a peer whose document was of no use is not asked for another in four views.
- One request could draw eighteen copies of the liar's own 24 MiB vote, or a newly coded snapshot each grace. Answers are now rationed and kept.
