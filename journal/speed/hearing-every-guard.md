# A client in a long line hears every guard

Figures are simulated p99 waits in seconds, on seed 1 unless said. Loads of forty caches are shrunk four times, and the herd of `grown` three times.

## What the slowest clients waited for

I logged every action and event of a quarter or half of the downloads, and read those around the p99.

| Load | The traces showed | Change | Its gain alone |
|---|---|---|---|
| `third-fails-behind` | Popular caches had lines of 7 to 11 s, joined after only two guards were heard | From a line of over a second, ask the other guards at once | True paths: 6.9 to 5.8. Simple: 3.6 to 3.0 |
| The same | A line of half the length was passed over | Take a second place to save a quarter | True: 5.8 to 5.3 |
| The same, and `grown` | Snapshots had an eighth of links on which deltas waited for seconds | They keep 1/32 in a rush | Tried as a constant share: 3.5 to 3.0, and 11.5 to 9.7. Cold waits stayed |
| `lasting-overload`, true paths | A lost join led at once to a second place | Repeat the join first | 3.0% gave up, then 0.3% |
| Ten times the clients, true paths | After a lost question, the knock and the stream's handshake ended together, so the stream's request had left before it could be closed | Knock 50 ms before the stream opens | Not measured alone. With new rests, 15.5 to 10.0 |
| `grown` | One block waited in a second line, though the first cache was still serving the client | A late holder keeps its turn | 9.9 to 9.3 |

Hearing the other guards has a price where all lines are equal. Ten times the clients take 9.3 in place of 9.1, and 3.7 requests in place of 2.4.
It stays within the bounds on who sees a client, but all four guards now see one that waits 2 s, where three did.

## The ablation

Each rule was switched off in `default`, `third-fails-behind`, `all-caches-restart` and `ten-times-the-clients`, on both kinds of path.

| Rule | The largest effect of removing it | |
|---|---|---|
| A spare connection to the second guard | `all-caches-restart`, true: 4.0 to 3.7 | Removed |
| Join a short line unseen after a setback | 3% | Removed |
| Spare witnesses that are down | 3% | Removed |
| Ask on, and with padding, if the first guard breaks its word | None | Both follow now from another rule: an offer buys no more rest than the wait that it names |
| Hear a second source before joining | `default`: 0.50 to 0.77 | Kept |
| Knock after four setbacks | `all-caches-restart`, true: 4.0 to 4.35 | Kept |
| Don't look around just before the turn | 3.3 requests become 4.3 | Kept |
| Ask two at once after silence | `third-fails-behind`, cold: 9.5 to 10.4 | Kept |

Five special cases went, and five came: three above, the [padding after silence](padding-to-the-fragment.md#what-it-costs), and hearing a second source if the first ignored the question.
So the machine still has more rules than that of 0.4.

The ablation had no far clients, and that was a mistake. Over five seeds on true paths, `far-and-slow` went from 10.1 to 10.8 without the spare connection, and to 11.6 with all changes of the time.
The rest isn't traced. Cold clients of `range-calm` took 1.8 in place of 1.2 or 1.3 on two seeds of four, which isn't traced either.

## All together

These compare 811632ef with ee47a612, which also has other work on pulls and fragments.

| Warm; cold | Simple paths | True paths |
|---|---|---|
| `default` | 0.50 to 0.50; 1.34 to 1.36 | 0.84 to 0.71; 2.37 to 2.08 |
| `lasting-overload` | 8.7 to 9.0 | 29% gave up, and now 9.5 |
| `ten-times-the-clients` | 10.4 to 9.1 | 13.4 to 9.6 |
| `all-caches-restart` | 3.58 to 3.42; 7.8 to 6.5 | 4.0 to 3.6; 7.1 to 6.3 |
| `third-fails` | 2.18 to 2.21; 6.8 to 6.8 | 3.9 to 2.8; 7.2 to 7.1 |
| `third-fails-behind` | 3.4 to 3.0; 9.5 to 9.7 | 7.2 to 5.1; 11.0 to 11.1, on a slightly earlier build |

## What failed

- **A spare connection only while nothing has been heard,** to win `far-and-slow` back. It gave 11.9.
- **Dropping a second place that isn't better.** Ten times the clients took 12.2 in place of 10.9.
- **Letting slow clients pass in a cache's line,** by their own time to download. For deltas `grown` went from 11.5 to 13.2. For snapshots alone its cold wait went from 45 to between 40 and 44.5, on 300 clients. That is too little for a claim that no cache can check.
- **Asking a third fallback sooner in a cold start.** `third-fails-behind` went from 9.5 to 10.2.

## Clients of 0.4

I ran that release's download beside the one from before this work, in one simulation. With half of ten times the clients old, a new one's download took 9.8 and an old one's 17. With nine in ten old, they took 16 and 27.
On true paths the new took 20 and 14, and the old 36 and 41. So old clients don't get ahead of new ones, but they can double their wait. This wasn't repeated on the final build, and no test holds it.

## Misses, and their rooflines

- **`third-fails` and `third-fails-behind`** can't go below 2 s and a round trip, for [privacy's sake](one-place-in-one-line.md#misses-and-their-limits). The line comes on top. In a fluid model where each client takes the shortest of its live guards at no cost,
  that line is 0.6 s on simple paths and 1.9 s on true ones. Its cold clients need about 1.45 floors just for all bytes and headers to leave.
- **`grown`, cold.** The median is 28 to 29, since the links are full for that long. A phone of 200 kB/s then needs up to 15 s more.
- **The third period** takes 0.42 and 0.48 on two seeds, and the fourth 0.39 and 0.43. Only a client that is turned away moves, so a popular cache settles where it is just full, and a refusal costs a second round trip.
  Reaching 0.3 would need clients to leave a cache that did serve them. That wasn't tried.
