# Quiet votes

## The problem

Two liars, or a change in who votes, moved nearly every median by one honest rank. In the simulated population a delta went
from 2.8 kB to 9.2 kB with liars and to 4.5 kB with absences (format 1). [An earlier entry](liars-and-the-median.md) has how it
was found, and ended on an idea that seemed to need every authority's last vote in the document. It doesn't: each authority
can keep that to itself, and simply repeat the listed weight when it has no news. The merge stays as it is.

The open question was what to do with a measurement that is old and far from the listed weight, and whether liars who lead
undo the gain. A leader that merges both liars and four others needs only two honest voters on its side to move a weight.

## Options

All at 3028dcb, chosen by the variable `V` in `crates/testnet/tests/quiet_votes.rs`: 8,000 relays, the real merge and the
format 1 codec, 30 periods after 40 of warm-up. Each cell is the delta over the calm one, and the mean error.

| An old measurement is voted | Calm | Liars lead | Calm, lagging scanners | Liars lead, lagging |
|---|---|---|---|---|
| Always | 2,797 B, 3.2% | 3.13, 5.3% | 3,494 B, 3.5% | 2.51, 5.6% |
| When a quarter off | 2,789 B, 3.2% | 1.09, 6.3% | 2,764 B, 3.9% | 1.18, 6.0% |
| When a half off | 2,789 B, 3.2% | 1.01, 7.0% | 2,750 B, 4.1% | 1.10, 6.5% |
| When twice off | 2,789 B, 3.2% | 1.01, 7.0% | 2,749 B, 4.1% | 1.09, 6.5% |
| Only as far as a quarter from the measurement, or whole when twice off | 2,789 B, 3.2% | 1.02, 6.5% | 2,766 B, 4.1% | 1.11, 6.0% |
| When a half off; and news only if it points the way that the measurement moved | 2,660 B, 3.3% | 1.06, 7.2% | 2,640 B, 4.2% | 1.09, 7.2% |

I expected leading liars to swing the outliers to and fro in every period, and made the fifth rule for that. They do, but
with 10% noise few relays have two honest scanners a quarter off on the same side, so it costs 9%.

The quarter was kept (0a2c46b). It has the least error of the quiet rules in every column, it is the simplest, and it is within
a fifth of calm with scanners that don't lag. The fifth rule is the one to take if bytes under leading liars ever matter more.

## Two details

- An authority sees that a weight moved only at its next vote, when it may have a newer measurement again. So what the move took
  in is the measurement of the vote before, not the present one. Otherwise a change in the period after a move would be lost.
- After missed rounds it can't know that, and takes the present one. Else each authority that came back would have stale news.

## What it doesn't do

With lagging scanners the calm error rises from 3.5% to 3.9%, because the last scanners to notice are too few to move the
weight again. A scanner that rescales every figure in every file always has news, and gains nothing.

On real processes (`scenarios/alternating-liars.toml`, one run) deltas were 1,982 to 2,210 B in five calm periods, 2,110 to
2,558 B while liars came and went, and 1,583 to 2,422 B while authorities did.
