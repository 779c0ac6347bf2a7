# A refusal on a stream tells the line's wait

Figures are **simulated** warm p99 seconds, on seed 1 and true paths, unless said. [The trials' patches](crowds/trials.patch) have each option.

## Ten times the herd, by streams alone

[Backing off](streams-back-off.md) left this load collapsed. Handshakes and heads alone fill the link while the wave lasts, so a client's second stream waits 3 s for its head. It opened a third after 0.7 s, and looked around whenever a promise was over 6 s.
The abandoned streams filled the table of connections, whose evictions brought more.

| `ten-times-by-stream`, whose floor is 8.8 | Wait | Requests |
|---|---|---|
| Looking around every 4 s | 55 | 10 |
| That, with handshakes charged in full; or with promises in place of refusals | Never; 55 | 13; 11 |
| Every 6 s, and eight times the back-off | 16.9 | 3.8 |
| Longer rests, and sixteen times | 13.8 | 2.0 |
| That, with promises in place of refusals, and no spare connection | 50 | 4.5 |
| **Resting only as long as a refusal says** | 13.3 | 2.1 |

A long back-off for everyone would cost seconds wherever one popular cache and one stopped one meet. So the 503 now tells the line's wait, which is short unless there is a crowd.
The client stays with a stream that has connected for twice that long, and at most 6 s for each server asked. Two, three and four liars can so cost a client without datagrams 12, 18 and 24 s. By the timers, false promises of 6 s cost as much before.

My first version gave 21 s. It missed spare connections, which connect before they are asked.

**The roofline.** With two connections each, the caches send 72 MB. That takes their links 17 s, of which the wave is 5.

## A lasting overload

The run in which 13% gave up had a longer delta, of 2,651 bytes, and the simulation gives 12% on that seed with four connections in all. So that is no collapse. Its floor is 15 s, and its clients wait for 10.
Replies with their headers and offers take the links about 22 s, and the clients arrive in 12.

**With `cpu = 0.06` it does collapse,** and 87% give up. That load is a third over the processors' capacity. Connections take four fifths of their time, since a cache accepts 32 for every 16 datagrams that it reads.
The worst of 24 mixes, seed 3100, shows the same signs, and takes 15 s with a floor of 0.
Reading 8 or 32 batches between accepts cut the connections by up to two thirds, but 88% still gave up, and the mix took 15 to 18 s. So connections are not the whole cause, and that was not kept.

## Far and slow clients

The second guard's handshake now starts after 0.66 s, and not with its stream at 2 s. That guard has seen the client already.
Over five seeds `far-and-slow` went from 11.5 to 10.8 by that change alone, where it was 10.1 before the line's spare connection went. Seeds differ by over a second, so that is near the noise.
Starting it with the question gave 11.1, and giving up datagrams after one connection 11.4.

## What each rule gains

Each was switched off alone, with forty caches shrunk eight times. [An earlier table](hearing-every-guard.md#the-ablation) has the others.

| Rule | The largest effect of removing it | |
|---|---|---|
| Forget the other caches' waits after a broken promise | 4% either way in seven loads, but a test of a false promise fails | Kept |
| One early range on a stream | None in `streams`, and 1.6 fewer requests a cold client | Removed, and [put back](the-early-range-guards-against-liars.md) |
| Knock before the stream opens | `lasting-overload`: 5% give up | Kept |
| Knock once a long line is known | The same: three times the bytes dropped on the way in | Kept |
| A spare connection beside the first stream | `streams`: 0.78 to 1.04 | Kept |
| One for a cache's next range | The same, cold: 2.9 to 3.1 | Kept |
| Doubling the patience on streams | Mix 3100, cold: 11.6 to 16.6 | Kept |
| More padding after two silences | `third-fails`: 2.21 to 2.37 | Kept |
| Hear another source if the first ignored the question | `bad-busiest`: 0.86 to 0.88 | Kept |
| Half the room for a question's later parts | `default`: 0.71 to 0.74 | Kept |
| Keep a place with one block | `third-fails-behind`, cold: 11.8 to 12.3 | Kept |
| The budget pays for asking after a refusal | None, as caches with a line seldom refuse | Kept, for caches of 0.4 |

One rule went and eight came, so the machine is further from having fewer. Knocking 50 or 125 ms earlier still made `lasting-overload` worse.

`third-fails` stays at [2 s and a round trip](one-place-in-one-line.md#misses-and-their-limits), for privacy's sake. On simple paths it went from 2.21 to 2.14, and `third-fails-behind` from 3.04 to 2.82.
