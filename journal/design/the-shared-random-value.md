# The shared random value

## The problem

An onion service and its visitors must agree on a few relays, and no relay may be able to make itself one of them. That takes a value which nobody knows ahead and nobody steers.
Nothing in a list would do: a lying leader can try votes of its own until the digest suits it.

## Drawing it

| Way | Why not, by reasoning |
|---|---|
| Commit and reveal, as in Tor | Two liars choose among four values by withholding. Here the leader also picks the votes, which gives many more |
| Threshold BLS | Making the key, and sharing it anew at each hand-over, would be a second protocol, and operators would have to run it |
| **Publicly verifiable secret sharing in the votes** | Chosen. It needs no setup and no new message, and the merge stays a pure function |

[The format](../../docs/formats/random.md) has the scheme. These choices differ from the first design:

| First design | Built | Why |
|---|---|---|
| A secret of its own in the key folder | It is derived from the signing key | There is no file to lose, and the runbook for a stolen key already replaces it. A document that revokes a seat's key also drops its random key, since the thief may have voted in that very round |
| A key and its proof in every vote | Only when the parent lacks it | 96 B a vote |
| Without three openings, repeat the last value | Hash the parent's digest | Any relay can pick its place for a repeated value. Only a lying leader can steer this one |
| Openings only in the votes | Three are kept in the annex | Votes are kept for two days. With these, a short Python file checks a value from two annexes, for about 400 B in each annex's delta |
| Three kinds of proof | One | A key and an opening are dealings of degree 0 |

## A relay's place

By id would be simplest, since a new key isn't `Stable`. But a map has no ids, and a client that fetched the whole list to visit an onion service would tell its cache so.
So the place is the address and port. A relay keeps its flags when it moves, and liars know the value from the first honest vote, so one could still move to a port that suits it.
A client can't see a relay's age, which is in the annex.

| Way to rule that out | Cost |
|---|---|
| A new flag or word on such entries | Release 0.4 has no model for it, so it would travel as text, twice for each newcomer |
| **Withhold `Stable` in the first list at an address** | For that one period, long-lived paths pass over a relay that has moved |

## What it costs

[Another entry](../speed/figures-of-earlier-releases.md#the-random-value) has the table. The herd is `lanternway-lab simulate scenarios/herd/default.toml --shrink 4`, on one seed.
Its cold p99 rose by 0.13 s for 54 B more in 479 kB, and its cold median by 0.016 s. I take that for the scatter of the slowest ten of 1,000 clients, and didn't try other seeds.
The round is the median `since_cut_ms` that authorities logged under `lanternway up --period 3s --relays 1000 --caches 0`. The annex's figure is from one run of each on a busy machine.

With five authorities at 100 kbit/s for four periods, in one run of a development build on four cores, all nine served the list 12.3, 6.4, 8.3 and 6.7 s after the cut, of 15 s allowed.
Only the last two rounds had whole contributions. Eight copies of 551 B take 0.35 s at that speed.

I had guessed that the proofs would make the simulator several times slower. Eight calm rounds took 2.2 s of processor time in place of 1.7 at nine relays, and 7.4 in place of 6.2 at 8,000.
That is still too much for every run, so only the family `random` and scripts with `draws = true` draw. Its two runs add about 7 s to the 220 s of the quick tests. The simulator doesn't charge the proofs' time to the round.

## Attacks tried

The lie `steered-random` withholds or bends its opening or its dealing, or copies an honest vote's. As leader it merges eight sets of six votes, and proposes one that draws nothing, or else the lowest value.
A check holds each value to the one that the honest votes give alone. Seeds 0 to 59 passed, with 526 values drawn in 709 documents, through 48 hand-overs and 145 revocations.
The first three documents of each run can't be drawn, which leaves three that weren't.
The mutant `unchecked-openings`, which takes openings without their proofs, fails that check at seed 1.

No outside reviewer has seen the scheme or the code. That two shares reveal nothing is reasoned; a test shows only that they don't interpolate to the secret.
