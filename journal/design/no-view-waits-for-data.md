# No view waits for data

## The problem

Three scripts missed the deadline or came within a second of it, and the rows of the bound added up to 15.8 s. At cad35e0 `late-round.toml` had its sixth
signature after 14.4 s. Six votes took 3.2 s, an honest view failed for 2.8 s, and three bad leaders took the rest. Honest authorities sent each other 16.7 MB of votes.

There were two causes. A vote took 32 bytes for each upload and 39 more for each newcomer. And a follower had to fetch, within one view, whatever liars had
given to the leader alone. Two readings had patched the second with weights, heavy votes, previews, and telling on what a peer had told. Each patch made two counts that had to agree.

## Taking the fetch out of the view

Two ideas had each been rejected on paper, in [different](a-bound-on-the-round.md) [entries](what-counts-as-spread.md).

- *Propose only votes that six say they hold.* Liars say so falsely, so two honest followers may still lack them.
- *Prepare on four others' word.* Liars can slow four followers as easily as one.

Each answers the other's objection. Six holders are four honest ones, who prepare at once, and the rest prepare on their word (5e0afcc).
The length of a liar's vote then doesn't matter, so weights, heavy votes, previews and telling on were all deleted. Only what an honest authority stamps has to spread,
and the most that liars can set off fell from 8 Mbit/s to 2.

| Detail | Why |
|---|---|
| The word is a *vouch*, which names the signer's newest document | At first a prepare served. But three authorities that are behind, two liars and a stolen key that is finally revoked could then have had the others prepare on a stale parent. This was found by reading |
| Four vouches, and not three | Three prove that the merge is right. But the one honest holder could then be the authority that is down, and the decided document would be lost |
| The leader takes the most votes that six hold, and not the votes that the most hold | Liars could otherwise deny holding three honest votes, and choose the six of every document |
| But its own vote comes first, and then those that the parent left out | Liars that give their votes to four, and deny holding one honest vote, make the largest set one without it. They could have kept it out of every document |
| Each leader is told afresh, and passes on the vouches | A seventh authority may have gone down since, or may reach only some peers |
| A first leader that has voted has until two views after the cut | A follower's six votes may include the liars', so its timer can start long before the leader can propose. A silent leader still costs one view |

That last wait first counted from the authority's own vote. With a hand-over overdue, three bad leaders would then have missed the deadline, so it counts from the cut.

## Short votes

| Option | Bytes for 8,000 uploads and 9,000 newcomers | Verdict |
|---|---|---|
| As it was | 900 kB | |
| Salted names of 5 or 6 bytes | 100 kB | Not built. It needs a second kind of request for names that are unknown, and a way round collisions |
| A draft sent before the cut | Whatever came after the draft, which may be everything | Not built |
| A difference from what the receiver has told | Liars can have it tell of nothing | Not built |
| **A bit for each place in what the author has told** | 2 kB | Chosen |

Opinions come on top, at under 4 bytes each. One on a newcomer now sits in the place of its upload, and the merge finds the key and address in the descriptor.
The first draft used the set of all that was told, which needs messages to arrive in order. The protocol promises to need no order, so places are numbered.
A brief that can't be rebuilt is dropped, and the vote is fetched whole a second later.

## The cost moved to the end

A follower that prepares on others' word still has to serve the document. I wrote the script for that case, and it missed the deadline: six signatures after 11.0 s,
and the two followers had no document at 15 s. Each holder was sending a whole copy of the 400 kB delta, through a link that was mostly junk.
A lying leader could always have done this. The old table had no row for it.

| Option | Verdict |
|---|---|
| Ask one holder at a time | A liar that is asked can send as slowly as it likes |
| Code the document against the follower's own merge | Liars can put any number of uploads in the difference |
| Read each peer no faster than a fixed rate | An authority doesn't know its link, and the liars keep the lane of answers. It would gain about half |
| **Sixteen parts, named by digest, two at a time from each holder** (9dbb5b6) | Chosen. That delta takes 1.95 s from the sixth signature |

Since no later view waits for votes or data, the three after the first are a grace shorter (a610de3). That took 1.0 s off the worst round.

## Results

These are virtual times from the cut, at 8,000 relays and 10 Mbit/s. The last three are tests in `lab/sim/tests/bound.rs`, at a610de3.

| Script | Sixth signature, before | After | Served by all six |
|---|---|---|---|
| `late-round` | 14.4 s | 1.3 s | 2.2 s |
| `paced-bulky-vote` | Deadline missed | 1.3 s | 2.1 s |
| Liars fill their shares at every authority with the dearest certificates, under junk | Not run | 1.4 s | 2.4 s |
| Every relay uploads, 4,500 come, and two followers are refused the liars' votes | Not run | 1.4 s | 3.3 s |
| The same, after three bad leaders | Not run | 10.0 s | 12.0 s |

In `late-round` the votes among honest authorities fell from 16.7 MB to 0.44 MB. The third row is the case that [the second reading](a-second-reading.md) feared, in which
junk keeps followers from holding what was told. Its other case, a vote that stays heavy after a long round, went with heavy votes.

The simulator's opinions are calm, so its votes arrive in 0.4 s where the table allows 2.6 s. That row rests on a test of the vote's length.

## Wrong guesses

- Twice a script passed only because the liars' votes had come too late to be proposed, once behind their own junk. The tests now assert that parts were fetched, and that the first leader took its whole time.
- I took a roll to be no longer than the list allows. Liars can have one upload stamped under 49 dates, which would push an honest vote past its peers' last place. A long roll now starts again (2b1ac67).

## What a fresh reading and a soak then found

- One liar could tell of an honest peer's uploads first, a few at a time. Each then had a turn of its own, came in a 3 kB certificate of its own, and used up the honest peer's allowance.
  Fetching 675 kB cost 1.47 MB, and 288 uploads were never fetched. A peer is now asked for all of its uploads at its first turn.
- A brief that couldn't be read stayed, and each later message of a few bytes had it rebuilt for 30 ms.
- In `restarts --first 520028` a document came while an authority caught up, and its peers dropped what they had named. It asked again only after two views.

One finding is still open. One of the last six honest authorities was cut off until 6.5 s before the cut, while liars filled their shares at the other five and then filled its link.
It lacked about 10 MB, the leader waited for a sixth holder, and the deadline was missed. Without the junk the round was signed after 4.6 s. Proposing what only five hold doesn't help, since two of the five may lie.
The promises state this as a limit.
