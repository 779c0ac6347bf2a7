# Timed revisions, attacked

[A revision is the authorities' time](a-revision-is-the-time.md), and the list remembers who left. That design came with a random model which found no fault in 20,000 runs, but had no floods, probes or rival chains.
A model that wrote none of the product's code attacked it while it was being built: by reasoning, with a wider model, and then with searches of the real protocol. The design stood. Its floor didn't, as first written.

## What broke

| Attack | What happened | The rule that ends it | Shown by |
|---|---|---|---|
| One throwaway key a period signs the last revision | A floor of "the highest forgotten revision, capped at 12 periods ago" sits at its cap for ever, and late uploads are lost | The floor follows when entries were dropped, and needs no cap | The model |
| An upload waits for a budget, and is admitted just above the floor | The floor passes it before its list. It is lost with no fault at all | The floor judges only admission, and the merge ignores it | The model |
| The move to version 7, or back and up again | A floor of 0 revives every key that was dropped before | A list without `left` lines has a floor of its own time | The model |
| A command begins just after another's receipt, and is told an earlier time | The list's one comparison admits it, and it loses | What an authority has stamped bars an equal or lower revision | The model, and a mutant |
| A liar hands a lost peer a higher descriptor that fails its probe | Keeping only the newest of each key evicts the acknowledged one | What a peer hands on replaces nothing | The model |
| A command repeats what is listed | An earlier failed farewell still outranks it | Every command signs a new revision | The model |
| Two liars and one clock that is fast and badly linked | That authority told its own time, and was the median of five | Clocks in two halves tell no time | Reasoning |
| The path forges three conflicts | The agent signs the last revision, and the key can never change | A conflict that is far ahead needs a signed list | Reasoning |
| A folder has the network file from before a voiding | It ranks a year below its twin | The lead comes in the signed answer | Reasoning |
| A key signs the last revision, or uploads in void future periods. It is dropped and forgotten | Its own honest holders find it above the floor, and list it again for ever. 8 MiB of those shut an origin | No upload counts as signed after its certificate | The real protocol, with the annex's memory cut to two periods |

The searches also found an older fault. An authority that opened a round on wrong clocks, and never voted in it, kept that round through the voiding and stopped the list. It is fixed.

## The model

[`order_model.py`](timed-revisions-attacked/order_model.py) plays one key, three machines and two liars, and has no messages or budgets. Each cell counts runs, of 2,000, in which an upload was displaced / revived / lost. [The full results](timed-revisions-attacked/model-results.txt) also switch off each added rule.

| World | As first written | Mended, with no lead | Mended, with a lead |
|---|---|---|---|
| The brief's faults, and lost disks | 0/0/0 | 0/0/0 | 0/0/0 |
| Floods, and uploads that wait | 0/0/6 | 0/0/0 | 0/0/0 |
| The same, and lists that are passed over | 0/0/4 | 0/0/0 | 0/0/0 |
| Floods and snapshots | 0/0/4 | 0/0/0 | 0/0/0 |
| Probes and snapshots | 0/0/29 | 0/0/0 | 0/0/0 |
| Orders between versions 6 and 7 | 0/36/0 | 0/0/0 | 0/0/0 |
| Every clock far ahead, and a voiding | 0/0/0 | 22/258/0 | 0/0/0 |
| Clocks ahead by under a period, and no voiding | 11/1/0 | 8/0/0 | 8/0/0 |
| Snapshots, and so many drops that a line lasts one list | 0/0/24 | 0/0/23 | 0/0/23 |

## What I had wrong

- I advised against the lead, since operators would have had to agree on a figure. A fixed year for each voiding needs no figure, and the table shows what it saves.
- My model added the lead to the floor, which the merge doesn't do. So it missed that void uploads stay above the floor. I found that only by reading the reserve's code.
- I reported that a stolen key could tell any time at all. It can tell none past its own expiry.
- My first check of the told time failed on a millisecond of rounding, with clocks exactly a skew apart. My first voidings blamed authorities for a round that they must sit out.

## What remains

| Limit | It takes |
|---|---|
| A failed command's upload outranks another folder's later one, until true time passes it | Three honest clocks that are wrong together beside two liars. Or most clocks ahead, with no voiding or by over a year. Or two liars and a revoked key that the agent hasn't heard of. Or forged conflicts on its path, for two hours |
| A key whose revision is far ahead counts on from there, and its folders are ordered only by what got a stamp | The same, or a holder of the key |
| A late upload of an unlisted key is lost | A snapshot beside two liars, and then 100,000 drops, or 4,000 and 168 periods |
| A stranger posts a dropped counter's descriptor again | The annex forgets its line within four hours of its signing, and its relay still answers probes |
| A retirement that got no receipt is listed later | A liar that has had it certified in secret, as before |

## The searches

`lab/agents` gives both searches their commands and their verdicts. The old checks excused any entry that was missing once its relay had stopped, and ordered descriptors by when they were signed. They now follow each entry to its drop, and order commands as promise 3 does.
Four mutants that I tried were each caught within the first five seeds of their family: an authority that tells its own clock, stamps that bar nothing, and `left` lines that bar no new upload or no late one.

All runs had the hash in the place of signatures. These were on 14eaaaa4, with new seeds:

| Search | Seeds | Runs | Failures |
|---|---|---|---|
| The simulator's 12 families that bear most on uploads | 60000 to 60015 | 192, with 6,187 receipts | 0 |
| Its other 13 | 60000 to 60003 | 52 | 0 |
| The search for lies | 61000 to 61002 | 1,021 scripts | 0 |
| Periods, with shared keys, voidings and orders | 6004000 to 6004149 | 150 | 0 |
| The same with snapshots, where only a loss, a displacement or a revival counts | 7002000 to 7002149 | 150 | 0 |
| Periods, 30 seeds each from 1100000, 2100000, 4100000 and 5100000 | | 120 | 0 |

Five of those ended in a lost authority's wait for its sixth peer, which is by design. A larger run of the simulator was cut off by its time limit on a busy machine, and isn't counted.

Neither search floods the annex with thousands of drops. For that I cut its memory to two periods, and played seeds 6002000 to 6002249 after the last fix. No timed revision failed. Seven seeds brought a counter back, which is the limit above.

Earlier runs, on earlier commits, found these failures that aren't fixed. None loses data.

| Run | Failure | On release 0.5.1 |
|---|---|---|
| `thin-links` 30003 and 40019 | The first list is late | The same |
| `thin-links` 50043, one of 150 | A burst that begins a second before the cut makes a list late. It still does on b1760e5d | None of the 150. I didn't find out whether longer revisions or chance made the difference |
| The search for lies, 31000 | Eight origins certify the same long descriptors, and an authority stores 101% of the simulator's bound | 141% |
| The test of a change of megabytes, with timed relays | One of three seeds is late, when a view changes before the five have asked for the votes | Not run. With counters, none of the three is |
