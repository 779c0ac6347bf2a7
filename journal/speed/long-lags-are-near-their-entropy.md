# Long lags are near their entropy

With maps, [the grown network's ordinary hour](the-grown-network-with-maps.md) takes 1.44 s warm and 3.4 s cold, against targets of 1.2 and 3. Version 3 of the delta was still open, so I asked how far any codec could go.

## The floor

[Trying other contexts](the-bytes-of-a-map.md) shows only that those contexts don't help. But the lab's weights come from a known process, so their entropy can be worked out.
I ran that process for 400,000 relays in a script. It counted how far each weight moved among the numbers of three digits, given the old weight's leading digits.

| Bytes for the weights of 50,000 relays | Lag 1 | Lag 12 | Lag 48 |
|---|---|---|---|
| Their entropy | 2,830 | 20,300 | 39,860 |
| The codec, by the earlier entry's count | | 22,070 | 42,590 |
| The map's whole delta | 4,955 | 32,052 | 66,856 |

So a perfect model of weights would take 5.5% off a delta of 12 periods, and 4.1% off one of 48. Part of that would be fitted to the lab, since Tor's weights have no third digit. The format stays as it is.

## What the target would need

The slowest warm clients use TCP, whose first flights carry 14, 43 and 100 kB in all. To save such a sleeper a flight, a delta of 48 periods would have to lose 36%, and its weights alone nearly fill the 43 kB.
A cold client on 200 kB/s would need a snapshot that is 80 kB shorter, which is a fifth. Only coarser content gives that much, and it would change the paths that clients choose.

What is left to gain is a client's own work, and the time before it tries a stream.

## Two bad days

These are simulated, at `4a2ed47` and on seed 81401: `lanternway-lab simulate scenarios/herd/NAME.toml --set 'clients.holds="map"'`. Every client finished.

| | Held | The hour's delta, kB | A sleeper's mean, kB | Warm p99, s | Cold p99, s |
|---|---|---|---|---|---|
| `grown-fifth-leaves` | List | 15.3 | 112 | 2.08 | 16.6 |
| | Map | 9.5 | 37 | 1.42 | 2.9 |
| `grown-new-keys` | List | 428 | 519 | 11.5 | 26.9 |
| | Map | 12.6 | 40 | 1.44 | 2.7 |

A fifth leaving costs nothing that a client would notice. New keys are 400 kB of random bytes in every whole list's delta, and they fill the caches' links: the lab's floor for warm clients is then 13.7 s.
A map's client doesn't get them. Its delta grows only since a quarter of those relays also take a new version or policy.
