# A client's own link was blamed on servers

**Found by** a model that ran release 0.5.1 over modelled links.

## How it showed

| The link | What happened |
|---|---|
| Is dead for the first 15 s of a fetch | The client drew a new guard. Four outages replaced all four |
| Has a modem that answers handshakes, and a round trip of 1.2 s | Five servers saw a routine fetch, where the manual allows two |
| Passes only short datagrams | Up to eight servers saw it, two of them authorities |

Tests for the whole kind found two more. A running client with a small MTU showed itself to all 17 witnesses for a late list. And behind a proxy that hangs up on every stream, a client that was 360 ms away got no list, though its datagrams passed.

## Cause

The download took whatever happened on a socket for a server's doing. A handshake or a reset set the round trip, and ended the allowances for a long path. A short offer proved that datagrams pass. Any failure counted towards a new guard.

## Fix

Only a server's own bytes say anything about it or the path, and nobody is blamed while the link isn't known to work. [The manual](../design/the-clients-rules.md#who-sees-the-client) has the rules that follow.

These were the ways to judge guards that fail without a word:

| Way | Verdict |
|---|---|
| Count them unless witnesses were silent too | An outage that ends before the first witness is asked defeats it. Only reasoned |
| Never count them | A client whose network can't reach its four guards, as one with only IPv6 may not, would wait 10 s and ask a witness for 720 periods. Only reasoned |
| Ask them again inside the download | The list would wait for the verdict. Not built |
| Store the list, and then ask them again beside the witness that delivered | Kept. It is in the client, and needs nothing of the download but their names |

## What was tried, and cost too much

These are from `lanternway-lab simulate --shrink 10 --slices 3`, with the same seeds for both releases. Each is a p99 in seconds.

| Attempt | Load | 0.5.1 | With it | What was kept |
|---|---|---|---|---|
| Until a server is heard, no stream's failure counts | `third-fails`, four sets of seeds | 3.7 to 4.5 | 4.2 to 5.2 | Only a failure within 25 ms counts for nothing. Killed caches whose ICMP is lost had cost as much as silent ones |
| The round trip is only ever an answer's time | `late-list-on-slow-caches`, running clients | 20.5 to 21.8 | 25.6 to 28.2 | Once something has failed, and no datagram has been answered, a handshake counts again. A swamped cache's slow stream had stretched every patience |
| A poll turns to a stream whenever an idle server's reply is missing | The same, warm clients | 15.6 to 17.2 | 16.4 to 18.9 | It does so only while no server is busy |

My wrong guess about the second row was that datagrams were found to be blocked too late. Letting two handshakes show that hid the tail on three sets of seeds in four, and showed a client behind a proxy to every witness. They now show it only once some server has answered or failed.
One version also opened a spare connection again each time that it failed, and so spun for ever behind a proxy that hangs up.

## What it costs

Fourteen loads were compared, and three of them on four sets of seeds. No median of a load's main group of clients rose by more than 5%.

| Load | p99 in 0.5.1 | Now |
|---|---|---|
| `default` | 0.74 | 0.75 |
| `streams` | 1.68 | 1.66 |
| `overload` | 7.1 | 7.1 |
| `third-fails` | 3.7, 4.5, 3.8, 3.9 | 3.9, 4.8, 4.2, 4.0 |
| `late-list-on-slow-caches`, running clients | 21.2, 20.5, 21.5, 21.8 | 21.0, 21.0, 21.2, 21.5 |
| The same, its 1% of warm clients | 15.6, 16.3, 17.2, 16.0 | 16.6, 16.6, 18.2, 18.4 |
| The same, its 65 or so cold ones | 15.6, 18.7, 17.9, 17.2 | 18.2, 23.0, 22.3, 26.9 |

The last row is the slowest single client. It rose by 30% on average, and that group's median by 5%. The cause wasn't found. No seed fixes `stopped`, whose slowest of 30 clients took 98 s instead of 58 in two runs on the way.
In `late-list` the caches get 12,900 connections instead of 1,300, and in `all-caches-restart` 14,700 instead of 4,100, with the same waits.

`most-caches-hostile` was not among the fourteen. In its worst period, on seeds 1 to 3, the warm p99 was 3.0, 3.3 and 3.2 s in 0.5.1, and is 3.7, 4.0 and 3.8 s. The cold one went from 5.1 to 5.4 s to 5.8 to 6.0 s. The cause wasn't traced.

### A lasting overload

The fix failed `caches_that_are_short_of_processor_time_still_serve_half_of_a_crowd`, which allows 22,500 of 45,000 clients to give up. Two readers blamed the stream that a second missed turn opens. That was wrong:
switching off each of six new rules in turn showed that only one mattered. A client that had heard nothing asked its second guard on the spare connection at once. To a swamped cache every client is such a one.

| That request goes | Gave up, seed 1 | Verdict |
|---|---|---|
| As in 0.5.1 | 20,735 | It shows clients behind a modem to witnesses |
| As soon as the connection is open | 23,015 | |
| The same, but only once in a download | 23,015 | |
| Only once the datagram is given up | 21,525 | A client whose second guard takes only streams needed 2.3 s, which another test forbids |
| **One patience before that** | 22,201 | Kept. Seeds 2 and 3 give 22,822 and 22,389, against 21,571 and 21,754 in 0.5.1 |

## What remains

- While its link is down, a client still tries witnesses, and those that it is asking when the link returns see it. That looks the same as four dead guards.
- Behind a modem and without datagrams, a round trip counts twice. So all four guards see a client that is over 0.8 s away.
- A firewall that resets streams after more than 25 ms can show a far client to witnesses.
- The local network can still earn a client a new guard by blocking its four and nothing else.
- A guard that answers the second try is kept, even if it broke off its delta. So is one that always says `busy`.

## Tests

Those of `own_link`, in the client's tests. They use only its public interface. All nine failed before the fix.

## A network that blocks just the guards

I tried two ways to keep such a network from changing a client's guards. These are simulated, with a round trip of 50 ms and all packets to the four dropped.

| The new guard | The second fetch there | On a free network afterwards | After an outage of 3 s |
|---|---|---|---|
| Comes first, as now | 0.05 s, seen by 1 server | It sees the client | It sees the client |
| Is never drawn | 10.1 s, seen by 7 | | |
| Comes fourth, and isn't moved up for a delivery | 2.0 s, seen by 4 | It doesn't | It sees the client |

The second brings [another bug](silent-guards-stayed-behind-a-firewall.md) back. The third only puts the harm off, since polls for a late list also turn the order, and it slows every fetch behind a firewall for months. Neither was kept. `a_network_that_blocks_just_its_guards_leaves_no_trace_on_a_client` is expected to fail.
