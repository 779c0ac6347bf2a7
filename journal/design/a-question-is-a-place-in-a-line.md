# A question is a place in a line

Figures are **simulated** p99 seconds from `bench/compare.py`, on seed 1 unless said. "Before" is 6a12bbb6.

## The problem

The half of the download that decides whom to ask had a rule for each past fix. The latest of those had slowed `most-caches-hostile` by a fifth, and nobody knew why.

I printed every action and event of the slowest clients. In that load a liar offered an empty line, promised 200 ms and fell silent. The client waited out the promise and a patience, then tried the liar on a stream, and only then asked one more guard.
Each liar cost 0.8 to 1.3 s, one after another. The stream was the fix for small MTUs.

## The design

Each source has one question, whichever ways it is put, and that has two clocks.

| Clock | Decides | Is moved by |
|---|---|---|
| Patience | When another source is asked | Asking, joining, a handshake, or part of the reply. Never by a promise |
| Silence | When the question is repeated, and then put on a stream | Any word of its server |

Three principles took the place of the special cases.

| Principle | What went |
|---|---|
| While the client's own link could explain everything, only time shows it to more servers. An idle server's offer is one more thing that a link could explain | Missed turns, ignored questions, two flags for setbacks, and the spare stream with its four patiences |
| A client keeps its place until it is served, and polls and calls go on inside the download | Lines that one poll left and the next waited out, and belief in lines by counting |
| Only denials keep a poll to a few servers | Signs of a crowd, stand-in witnesses, and the doubt that brought a later try with all witnesses |

The client also asks as many sources at once as have let it down, up to three. It hears all its guards before it joins a long line, watches four guards and not three, and only knocks once a list is known to be late.

**The code is no smaller:** 2,228 lines became about 2,200, against a target of a third less. The rules that went paid for those that the measurements below brought back.

## What each change gained

| Change | Load | Before it | With it |
|---|---|---|---|
| The two clocks, with two sources at once after two failures | `most-caches-hostile`, warm | 3.68 | 2.75 |
| Count every source that isn't on time, and trust no near turn after a lie | The same | 2.75 | 2.37 |
| Three at once, and streams at once where only streams have answered | The same | 2.37 | 2.08 |
| Hear all guards at once | `third-fails-behind`, warm | 5.44 | 5.12 |
| Four watches, heard during polls | `late-list` | 2.53 | 2.02 |
| Knock in every poll, and open no stream in a crowd | Its connections; its MB dropped on the way in | 6,287; 27 | 2,234; 10 |
| Close all streams at a long line, and let no swamped server stretch the wait for other offers | Clients that give up in `lasting-overload` with `cpu = 0.06` | 24,182 | 20,793 |

## On fresh seeds

These are seeds 4, 5 and 6, with the new scheduler of blocks and the caches' new order. "Before" is of seeds 1 to 3, so the columns aren't paired. None ran on real sockets.

| Load | Before | Now | Its floor | Target |
|---|---|---|---|---|
| `most-caches-hostile`, warm | 3.7, 4.0, 3.8 | 2.3, 2.1, 3.0 | 0.64 | 2 |
| The same, cold | 6.0, 6.0, 5.6 | 10.8, 5.1, 12.0 | 3.3 | 4 |
| `third-fails-behind`, warm, in floors | 2.9, 2.7, 3.3 | 2.3, 2.9, 2.3 | 1.9 to 2.8 s | 1.7 |
| `late-list` | 2.5, 2.3, 2.8 | 2.0, 2.0, 2.3 | 1.2 to 1.4 | 1.7 |
| `a-country-returns`, warm | 2.4, 2.4, 2.4 | 2.3, 2.3, 2.4 | 1.6 | 2 |
| `grown`, warm, in floors | 1.9, 1.6, 1.9 | 1.6, 3.0, 2.3 | 10.1, 2.0 and 2.9 s | 1.35 |
| Its authorities' share of bytes | 0.8 to 1.1% | 1.2, 0.3, 0.3% | | 0.5% |

Of mixes 1 to 28, nine have two thirds of the caches bad. Their worst warm p99 fell from 13.1 to 8.1, and three still miss 5 s. The worst cold one fell from 16.4 to 10.2, though three rose by over a tenth.
In the two where all liars make false promises, the authorities send 15 and 16% of the bytes, and sent under 1%. That is [now mended](../bugs/false-promises-steered-a-herd.md).

On seed 4 of `grown` over 1% of cold clients hadn't finished after a minute. In the slow cold starts of `most-caches-hostile` that I read, the hinted caches lied and the two live fallbacks had lines.
In `grown` the slowest warm clients wait for the blocks of long deltas. In `a-country-returns` they have no datagrams, and lose 330 ms before their stream opens. A connection beside a sleeper's question would save about a round trip of that, and wasn't tried.

## What failed

[The trials' patch](questions/trials.patch) has the first four. They are warm waits in `third-fails-behind`, as the mean of seeds 1 and 2, where the kept rules take 5.63 and the old ones 6.27.

- **A place in every line,** which was the first candidate for a principle: 6.62. By reasoning, lines that share their clients keep in step, so that replies cross.
- **Joining the first long line at once:** 6.21.
- **A second place to save a quarter,** as before: 5.66. In `lasting-overload` it made over 1% give up. The least of four rough offers is too low, so the place then looks worse than the other three. It now must save half.
- **A third of the rest before witnesses:** 5.28, but 4.3 servers then see a client in place of 3.6. Privacy binds.
- **No rest before witnesses in a short line, once a server has lied.** `most-caches-hostile` stayed at 2.13, on seeds 1 and 5.
- **Polls that wait for every silent server.** I guessed that calls and polls inside the download made that free. Clients with fast clocks had to ask anew from the list that they had just got, and waited 10 s beside liars. Mixes found it: 7.7 became 16.6. All those waiting clients also made their last call at the same instant, and `late-list-on-slow-caches` went from 6 to 19.
- **Repeating a question whose reply had begun.** Each repeat drew a fragment that renewed the patience, and a cache that truncates held clients for 9 s.
- **Believing a round trip of 11 s that three servers show.** A first download took 310 s in place of 227.

## What it costs

- A false offer of an empty line puts off joining a true one, by about 0.4 s each.
- Four liars that offer an empty line and then say nothing at all cost 10 s, as silent ones always did.
- If most fallbacks are dead in an outage, each client asks four authorities at its first check, and not up to a period later. The count is the same, but it comes within a tenth of a period in place of a half. That is the price of getting a list by its top when all guards lag.
- A download from one silent server fails after 25 s, and not 10.
- In `third-fails-behind` 3.5 servers see a warm client in place of 3.1. All are within the manual's bounds.

## The misses, and their limits

**`third-fails-behind`** stays near 2.5 floors. Seventeen caches have lines, and each sends about 10 MB of deltas, so they are level and end about 3.5 s after the last client has come. The slowest clients are those that join late or twice. Two silent guards cost 2 s, for [privacy's sake](../speed/one-place-in-one-line.md#misses-and-their-limits), and a delta of over 17 kB waits once for its outline and once for its blocks. The floor knows of neither.

**`late-list`** has a floor of 1.3 s, and a call with its join takes up to 0.4 s before any link sends. The report's step there is a quarter of a second.

**Four silent guards** cost 10 s before a witness is asked. So no mix meets 5 s if over 1% of its clients have those.

**`lasting-overload`** is as before. Its replies and offers need the links for about 22 s, its clients come in 12, and each waits for 10.
