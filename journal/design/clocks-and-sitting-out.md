# Rounds open on a quorum's clocks

## The problem

Two rules depend on time. An authority never signs after voting in a later period, so a clock that
jumps a year ahead for one second would retire it for a year. And an authority without a journal must
sit out any round that it may have voted in, judged only by clocks.

## Options

| Option | Verdict |
|---|---|
| Refuse to vote unless the own clock is near the peers' median | With five peers answering, two liars and one stepped clock are the median. It also needs a bound on the round trip, which a throttled link doesn't give |
| Use the median as the clock | The same three move every honest authority into the future at once |
| **Own clock, held back to the skew past the fifth highest peer's** | Chosen (`61f28ed`) |

The first two were rejected on paper, and have no commit.

An answer to a ping bounds the peer's clock from below whatever the delay, and that is the only bound
that opening a round needs. Six honest authorities always supply five such bounds, so it costs no
liveness, and it takes four wrong honest clocks to open a round early. Bounds are kept against the
monotonic clock, so a step of the own clock changes nothing, and an authority that is cut off still
votes on time from its last samples.

The sit-out margin follows: a vote implies three honest clocks at cut − skew, so all honest clocks at
cut − 2 skews, so a median read after the restart is at least that. At a 60 s period a reboot costs
the round only if it ends less than 4 s before the cut.

An authority whose clock is slow is not corrected, only told. Following peers forwards is the
dangerous direction.

## The first period

`up` should show a list in seconds, but a fresh authority sits out any round whose cut has passed.
A "founding" flag that skips the rule would be a switch that weakens safety, and a data folder marked
as new can be restored from a backup. Instead the first period's cut is the genesis instant itself:
the nodes start before it, so the ordinary rule lets them vote. The same reasoning removed the
"folder was created for a new network" path to a first document: catching up needs five peers anyway.
