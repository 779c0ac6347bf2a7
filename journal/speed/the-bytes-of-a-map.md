# The bytes of a map, and of long lags

Sleepers' deltas are most of a grown network's load, and a cold phone waits for little but the snapshot's bytes. So I added up what each model costs, by summing the logarithms of its symbols' probabilities in a copy of the encoder.

## Sizes

All have nine signatures. Tor's lists of 2025 and 2026 were imported without microdescriptors, so they have no real policies or families.

| List | Lag | Whole list, B | Map, B | Times |
|---|---|---|---|---|
| The lab's, 51,336 relays | cold | 2,929,686 | 374,920 | 7.8 |
| | 1 | 10,616 | 4,955 | 2.1 |
| | 12 | 97,038 | 32,052 | 3.0 |
| | 48 | 279,538 | 66,856 | 4.2 |
| Tor 2025, 8,987 | cold | 478,676 | 47,297 | 10.1 |
| | 1 | 2,166 | 1,241 | 1.7 |
| | 13 | 15,906 | 4,826 | 3.3 |
| Tor 2026, 9,705 | 24 | 19,670 | 6,158 | 3.2 |
| Tor 2026, 9,864 | 168 | 122,331 | 12,068 | 10.1 |
| Tor 2019, 6,345, with policies and families | cold | 351,941 | 43,386 | 8.1 |

That is 5.3 to 7.3 B a relay. A cache keeps its id and key, so 2,000 of them would add about 110 kB to a snapshot. The lab's scenario lists only 20.

## What paid

The first version used the list's models as they were. Each row is the change in the fields that it affects.

| Change | The lab's snapshot | Tor's of 2019 | The lab's lag of 48 |
|---|---|---|---|
| Before | 465,552 | 47,426 | 73,068 |
| A policy is a choice among the ports seen so far, and not a chain of successors | −65,000 | −3,700 | −5,000 |
| An entry is like the last of its family, if its neighbour is a stranger; a longer rehearsal | −25,600 | −360 | −1,300 |

The second gains far more in the lab than on real data, where a family's relays are mostly neighbours already. Rehearsing 2,064 entries in place of 512 gained 0.2% more.

## What didn't

Changes to listed entries are at their entropy, as far as I could find it. The other models were tried in a script, as adaptive binary decisions.

| Bytes | The lab, 12 | The lab, 48 | Tor, 13 | Tor, 24 | Tor, 168 |
|---|---|---|---|---|---|
| Which weights changed, by the codec's contexts | 5,889 | 4,387 | 1,068 | 1,188 | 661 |
| Also by the weight's leading digits | 5,900 | 4,393 | 1,041 | 1,142 | 637 |
| By those digits, and by whether the neighbour's changed | 5,910 | 4,417 | 1,050 | 1,165 | 648 |
| Size and sign of each move, in the codec | 8,979 | 21,787 | 1,514 | 2,473 | 5,490 |
| The best of seven other contexts | 8,882 | 21,532 | 1,515 | 2,467 | 5,508 |
| Third digits, in the codec | 7,206 | 16,413 | 0 | 0 | 0 |
| As a plain count gives them | 6,940 | 15,691 | 1 | 1 | 1 |

I expected one host's relays to move together. They don't: the neighbour predicts neither whether a weight moves nor which way. No context gains over 4% of its field, or about 1% of a delta.

**Whole lists get no new version.** At the lab's lag of 48, new onion keys are 125 kB and newcomers' ids and keys 79 kB, so 73% is random bytes. On Tor's lists it is 68% at a lag of 13, and 89% at 168.
The two better models would save 2% of that delta, and 1% to 3% of a snapshot. For that every cache would build and keep each delta twice, since clients of 0.4 need the old bytes.

Only the content could give more. A weight's third digit is a quarter of a sleeper's map delta in the lab.

## Time

At 51,336 entries, on a machine with several times more work than cores, decoding and hashing took 62 to 70 ms for a snapshot, and 24 to 45 ms for a delta. A whole list took about as long.
SHA-256 is 3% of that and the range decoder about 12%. Most of the rest is passes over 8 MB of entries that don't fit the processor's cache. It is 3% of a sleeper's wait, so I stopped.
