# A large network's witnesses are asked no faster than they answer

## The problem

In [a simulated tenth](the-whole-network.md#a-late-list), a late list reached 99% in 10 s, against a floor of 2.9. The waiting clients silenced the fallbacks, and then went to the authorities.

A log of each download showed why. A poll was to ask two or four witnesses, but a line or a delay at any server made it ask all eight at once. So the first short line multiplied the load, and 97 to 100% of the clients asked all.
Those who were catching up then asked them again, since a try that brought a stale list didn't count as having asked all.

One question takes a fallback about 125 µs. Forty fallbacks need 9 s for one from each of 3 million clients, and eight questions were due within about that time.

## The rule

The signed list says how many caches there are, and so roughly how many clients. At 4,000 for each cache, the witnesses' *turn* is half a second times the caches for each fallback: 25 s in the grown network, and 5 s in today's.

Witnesses are *scarce* if four turns don't fit before the top, or into 10 s if that is longer. A running client then asks as many as fit, at least one, and one more in each turn or period. A line or a delay sends it to no further witness, with these exceptions:

| It still asks more | Because |
|---|---|
| All, unless more guards deny the list without a line than fail, lie or have lines | It needs them for the list itself, and not only as a check |
| All, shortly before the top, in a try that began before the deadline | It has had no turn yet |
| Two for each witness that has failed | It must find out whether most are dead, and so reach the authorities |

A network with up to five caches for each fallback behaves as before. With hourly periods, so does the grown network until 100 s before the top. `fetch` asks as it did, and a client that a try leaves without a usable list waits for no turn.

## Results

All figures are **simulated**, one run each on seed 1. The tenth is `scenarios/whole/late-list.toml` with `--set run.caches=200 --set run.fallbacks=4 --set clients.count=300000`. "Before" is d1949b8f.

| With maps, 50,000 relays and `--shrink 12` | Before | Now |
|---|---|---|
| From publication until 99% have it; the floor is 3.0 s | 9.7 s | 5.1 s |
| Cold clients' p99, which includes the wait for the list | 33 s | 21 s |
| Datagrams that overflowed at the fallbacks | 55% | 0 |
| The fallbacks' processor time | 12.4 s | 6.8 s |
| Connections to authorities, of 25,000 clients | 19,083 | 3 |
| Servers that see a warm client; at most | 9.4; 16 | 5.3; 8 |
| A warm client's requests | 22.7 | 15.4 |

This includes [the fix for honest servers that were called wrong](../bugs/honest-servers-were-called-wrong.md), which made no difference once nobody was swamped: the first trial lacked it, and took 4.6 s.

With whole lists and `--shrink 20`, 13.8 s fell to 7.6, and 4,983 connections to authorities to none. That is under the lab's floor of 9.1 s, which has no client catch up while it waits. Cold clients took 51 s either way.

With 8,000 relays and `--shrink 20` the load runs in about a minute, and shows the same. With twelve fallbacks and 600 caches, 71% of their datagrams overflowed and 17 servers saw a warm client. Now it is 3% and 5.

## What was tried

| When witnesses are spared | The tenth with 8,000 relays | `late-list-on-slow-caches` | Running clients that miss the top in `most-caches-hostile` |
|---|---|---|---|
| Never | 5.6 s | 5.1 s | None in four seeds |
| After any denial | 4.3 s | **8.2 s** | Not run |
| After a denial by a guard that has no line | 4.6 s | 4.3 s | **28 of 6,472, by up to 6 s** |
| As kept | 4.3 s | 5.1 s | None in four seeds |

On slow caches the guards themselves are swamped, and the authorities, whose processors the simulation doesn't limit, serve the slowest clients. They still do, so **a crowd that overloads the caches too still reaches the authorities.**
Among hostile caches, one accomplice's denial and one false line held a client past the top. I had guessed that one denial was sign enough of an outage.

Two other designs were only reasoned.

- **Backing off at a witness's line,** whatever the network's size. One lying fallback could then hold up a client of any network. Seven liars must cost under 10 s in all, which allows no rate that 3 million clients can keep.
- **Authorities' signed word that they have no list,** passed on by guards. No witness would be needed, but it is a new message, and an outage may be one in which they can't sign it.

## What it costs

Where witnesses are scarce, a client whose guards mostly deny a list that exists, and whose first witness does too, waits a turn for each further witness. A silent one costs it 10 s. With periods of a minute it may then miss the top. With hourly ones a running client has asked all eight by then, and only one that wakes or starts after the top waits.

A tester, a model, found that the first version made that client wait for its next poll, 90 s later, and not for its turn, even if its list had expired. My test had tried once a second, and so never used the time that the pace gave.
These are 40 real clients in virtual time, with hourly periods and 50 caches for each fallback. Their guards all lag, and they start 5 s after the top. Figures are seconds until nine tenths have the list.

| Fallbacks | List held | Without turns | First version | Now |
|---|---|---|---|---|
| Half lag | Usable | 3 | 163 | 51 |
| Half lag | Expired | 4 | 128 | 7 |
| All but one lag | Usable | 12 | 562 | 151 |
| All but one lag | Expired | 11 | 307 | 12 |
| All are silent | Either | 11 | 31 | 31 |

So an outage that outlasts every client's list loads the witnesses at the old pace, though no line multiplies it. Trying at each turn with periods of a minute too took `late-list` from 17 requests to 20, so it is done only where polls are rarer than turns.

Whoever lists many caches lengthens the turn, up to one period. With hourly periods and 40 fallbacks, it takes over 12,000 caches to change anything before the top.

The rule bounds each fallback's load by the clients of one cache, and not absolutely. A network with far more than 4,000 for each cache needs more caches anyway.

## The misses, and their rooflines

The slowest hundredth are now clients without datagrams, who are a tenth of all. No guard can call them, so they wait for a poll, which is up to 4 s away, and then up to a second before it opens a stream. Remembering that datagrams are blocked would save that second, but a guard could set that fact and read it back.
With 8,000 relays, 99% of the running clients that have datagrams had the list within 0.9 s.

`late-list` with `--shrink 10` takes 2.0 s before and after, against a floor of 1.3, and 16.8 requests in place of 17.4. Its witnesses have no limit on their processors, and its wait is the caches' links and a call's round trips.
