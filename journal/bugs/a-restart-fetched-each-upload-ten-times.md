# A restart fetched each upload ten times

Found by a model that tested the cluster under load, on real processes.

## How it showed

After a kill of 3 s, with its disk and journal, an authority took in 4.9 MB. On a machine that was short of processor time it caught up in 12 to 34 s.

## Cause

Counting its messages showed two things. Each peer was asked for the same 256 uploads, half a grace after the last, since [the wait for a copy](catching-up-can-miss-the-deadline.md) needs an answer to measure. And each repeated question drew a new answer, which named what the peer had stamped since. Those came behind the copies, and made a peer that was complete incomplete again.

## Fix

What is lacking is divided among the peers that name any, in parts of 32 to 256. A peer is asked for another's part only once it has given its own. So a liar holds up one part, until an honest peer is free. Uploads that are paid from a share keep their order.

A peer that has kept its memory gives a repeated question the same answer, until its next document. Any answer that was made after the question will do, and the link drops a repeat while the first is on its way.

These are single runs on real processes and two cores: 2,000 relays, a period of 16 s, links of 10 Mbit/s, two liars, and counters in the code. The row is the same authority's restart in each. The two rules were not measured apart.

| | Uploads that came | Of those, new | Certificates | Answers | Catching up |
|---|---|---|---|---|---|
| Before | 6,173 | 640 | 3.0 MB | 26 | 9.4 s |
| After | 162 | 130 | 0.1 MB | 8 | 6.0 s |

A second run of the old code, in which fewer uploads got through, had 231 for 66 and took 6.5 s. So the copies are fewer, and the runs show no sure gain in time. In the simulator, with two down and a trickle of uploads, the busiest peer sent 57 kB of certificates in place of 120 kB, and catching up took 2.2 s in place of 2.6 s.

## Test

`peers_that_name_the_same_uploads_are_each_asked_for_a_part`, and the four after it.

## Cost

Beside liars that fill their shares, a wiped authority's list was served 13.1, 10.7 and 12.5 s after the cut on three seeds, where it was 11.5, 11.0 and 12.2 s. An authority keeps its last answer to each peer in memory.

## What remains

In the same runs, with both cores full, a wiped authority took 32 s and over 33 s with this fix, and 17 to 31 s in four runs without. The machine's other load varied, and the two runs closest in time gave 32 and 31 s. Origins repeated 11 MB of batches to it, which it can't accept. It also threw away most certificates that came, as no longer asked for. They seem to be those of a round that had ended meanwhile, and taking them for its catching up was not tried.
