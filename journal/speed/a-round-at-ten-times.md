# The round at 80,000 relays

The load is `scenarios/ten-times-steady.toml`. "Two cores" means each authority on a virtual machine of its own, with the round trips set on
the network between them. Such machines differ in speed by up to a factor of two.

## The guess was mostly wrong

The guess was that a merge outlasted its view, and that each view change repeated it. A log of 17d6d49 on one busy machine showed this for a round of 11.9 s:

| From the cut | What happened |
|---|---|
| 0.4 to 0.7 s | All nine votes arrived |
| until 6.9 s | They were incomplete. Each named its own certificates for the same uploads, and those had to be fetched |
| 8.2 to 11.1 s | View 1: 1.6 s until the leader proposed, and 1.4 s more until the followers prepared |
| 11.2 to 11.9 s | View 2 proposed the same document again, with no merge |

So a merge and its repetition by the followers did outlast a view, and a later leader merged again unless six had prepared. But most of the time
went on certificates. Votes that name descriptors (f251fd3) removed that.

## What was done then

- **A document is held once** (feb8fa9). It was whole entries, lean entries and text. Texts are now hashed in pieces, and written out on request.
  Sharing unchanged entries between documents would save more, but changes every use of an entry.
- **Followers merge while the leader does,** and a later leader reuses the merge (c18d354).
- **The profile's first line was page faults** (49305fd). The merge sized its list for the parent, so each newcomer past that copied 25 MB. With that
  and a table that is now built only when needed, the merge went from 0.35 to 0.14 s on two cores.
- Finding an id by interpolation was meant to speed the check of votes, and made no difference that could be measured: 0.22 s before, and 0.20 after. It was taken out again.

| 80,000 relays | 17d6d49 | 49305fd |
|---|---|---|
| Two cores: cut to six signatures, three periods | 10.8 to 18.7 s | 1.39 to 1.65 s |
| The same with a silent leader and one down, two periods | not run | 3.55 and 3.56 s |
| Peak memory there: authority, cache | 589 and 330 MiB | 271 and 189 MiB |
| An authority's CPU for a period there | 36 s | 28 s |
| One machine of 32 cores, three runs of one period in turn | 4.4 to 7.1 s | 0.73 to 0.88 s |
| Peak memory there: authority, cache | 422 to 431, and 296 to 304 MiB | 215 to 220, and 158 to 161 MiB |
| An authority's CPU for a period there | 25 to 27 s | 20 to 22 s, of which probes are 12 to 14 |

At 8,000 relays on two cores, six had decided after 0.42 s in both of two periods, and the peak was 54 MiB.

| Median seconds by step, at 49305fd | Vote | Check | Merge | Digest | Encode | Adopt | Store |
|---|---|---|---|---|---|---|---|
| 8,000, two cores | 0.030 | 0.020 | 0.016 | 0.007 | 0.012 | 0.023 | 0.062 |
| 80,000, two cores | 0.35 | 0.20 | 0.14 | 0.09 | 0.15 | 0.22 | 0.59 |
| 80,000, 32 cores | 0.21 | 0.11 | 0.09 | 0.06 | 0.09 | 0.20 | 0.37 |
| 96,000, 32 cores, at 2b0f00d | 0.26 | 0.15 | 0.11 | 0.09 | 0.13 | 0.27 | 0.61 |

The last row is from three runs of one period of 40 s, with one authority down. Six signatures took 1.14 to 1.38 s.

## What stops it next

Admission stops at about 96,000 of these relays, where the document's worst case reaches 24 MiB. Every step is still linear in the list. The digest must be,
as it covers the whole text. Forming opinions is the largest step before the signatures, and could mostly be done before the cut. It was left, since the
targets were met. The period's processor time goes on probes and on the signatures of uploads, not on the round.
[Steps that follow what changed were tried later](following-what-changed.md).

## Catching up was slower than the round

In the run with faults, an authority that had been down for a period took 77 s to catch up, and served the next list 10.7 s after its deadline.
Each tick went through the same 2,048 wanted uploads for each of eight peers, and the driver ticked after every 2 ms of input. I found that by reading, and
have no profile of it. It now wants 256 different ones from each peer, and handles input for longer after a slow tick. `scenarios/ten-times-restart.toml` is that case.

In those runs at 96,000 relays, an authority that had been down for 33 s caught up in 12.0 to 14.4 s at 49305fd, and in 5.1 to 6.0 s at 2b0f00d.
The case was not run again on two cores.
