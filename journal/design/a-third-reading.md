# A third reading

The round and the upload path had been [redesigned](no-view-waits-for-data.md), and their first reader had stopped a period. So a new reader tried for an hour.
It found no way to a second document or a lost receipt. All of this was in the simulator or the protocol's rig, and none of it on real processes.
The tests are in `crates/protocol/tests/protocol/useless_answers.rs`, and each failed before its fix. The lies that showed the faults in the simulator were not kept.

## Fixed

| Fault | Effect | Fix |
|---|---|---|
| A liar revokes its own key, and answers each fetch with another certificate that this key voids. Each was stored, the upload stayed wanted, and every tick decoded them all | With 100 relays and one liar, turns of 1.5 s, and none of six served by the deadline | Check revocations before keeping one. Turns take 4 ms |
| A restart recovered expired certificates from a liar, and told its peers of them. They asked in vain, and 257 such closed their window | Nothing more spread from that honest authority, and the deadline was missed | Tell only of what can be proved. All serve after 8.3 s |
| A document whose annex named a wrong base was decoded in full, and its sender wasn't shunned | Turns of 0.7 s back to back, and no late period in three tries | Judge the base before decoding, and keep the limit on length between rounds |
| A vote could name any number of uploads of one relay | 64,000 were merged, in 113 MB | One for each relay: 41 MB |
| A thief could date a seat's roll far ahead | Its votes in brief were unreadable until a restart | A first place always counts |

The search could hardly have found the first three. They need a revocation, or thirteen rounds beforehand, or cost time that the simulator doesn't price.

## Still open

- **A hand-over can lose a period with no liar.** Its messages to four members are lost across a cut. The others have pledged that period, and the four vote in the old committee,
  so after the heal neither committee has six. `lanternway-sim handovers --first 7008` fails so, as do 7133 and 7158, of 162 seeds. It is older than the redesign. Each loses just that period, and completes its hand-over.
- **One reset connection between honest authorities can cost a view,** since the greeting puts the whole vote and roll, 630 kB, on the round's lane. With three bad leaders and junk, all served after 14.5 s and not 11, in two of six timings.
- **A lying leader needs only one connected holder of the document,** where the bound assumes four. Fetching 450 kB then took 3.6 s.

These were reasoned and not played:

- A liar's answer for a decided document is decoded with no limit, which costs about 0.7 s for each liar.
- Followers ask an honest leader for 1,024 uploads of each liar's vote. Under junk, that may fill its bulk lane for most of a period.
- After an outage, liars can reveal one hidden document after another, and each makes everybody vote again.
- An acceptance is signed in the tick, whose time is charged to no lane. Tiny batches could take half of the thread.

## Two faults that other checks found

The search had an upload wait 10 s in its queue and 10 s more in its batch (`long/queue-and-batch.toml`). The port answers 503 after 11 s, so no relay waited that long,
but the simulator counted receipts that no relay would have got. An upload now has 10 s in all. Its batch goes on, or the peers' acceptances would hold its range's budget for nothing.

The fault campaign had a `fetch` end 89 ms after its list expired. With four authorities paused, each that the client drew cost a second, one after another. The test could have run its two
fetches side by side, but the wait was real. The client now asks the next as soon as one is late, and the worst of 300 simulated seeds fell from 4.0 s to 2.6.
