# A new weight copies nothing

At 80,000 relays a cache needed [12.3 to 13.1 s for an hour's deltas](every-delta-ahead.md), against a target of 10, and 39 s for its history, against 30.

Nine changes of ten are to a weight or flags, and each copied the whole entry. After two days hardly any entry was shared with the base, and all were scattered.

## What was done

1. Role, flags and weight now lie beside an entry's pointer. That adds 8 bytes to each entry of each list. A delta in which every weight changes took 198 bytes of heap a relay, and takes 71.
2. The cache makes each base from the one before it, by moving the entries. It used to replay every step from the newest.
3. The encoder pairs entries and names families in one pass, and compares no shared fields. A family's first holder is found by its name.
4. The annex's text is written straight from the entries.
5. Old maps are no longer kept. Each is [packed](a-packed-map.md) from its list when it is needed.

A scratch program did a cache's work on a week of the lab's documents, without sockets or disk. These are its seconds in three runs, each beside `4a2ed47`. The machine was busy, and less so in each later run.
Both builds gave the same bytes for all 334 deltas of lists, and the same total length for those of maps.

| For 167 documents | Before | Now | Steps |
|---|---|---|---|
| Making the bases | 5.3, 3.9, 3.9 | 0.3, 0.2, 0.2 | 1 alone halved it, in one run. 2 did the rest |
| Encoding clients' deltas | 9.7, 6.7, 6.7 | 9.9, 7.1, 5.7 | 3 |
| Both, for lags up to 48 | 3.4, 2.3, 2.3 | 1.9, 1.2, 1.2 | |
| Decoding and hashing the history | 20.5, 21.0, 15.5 | 22.0, 15.1, 14.5 | 4 |
| Encoding it for the disk | 10.6, 11.6, 8.3 | 8.6, 5.9, 5.7 | 3 |
| Making each base's map | 6.5, 4.1, 4.4 | 7.2, 4.5, 3.5 | 5. Before, only the first document paid this, and later ones replayed steps |
| Encoding maps' deltas | 7.1, 4.9, 5.4 | 11.0, 7.1, 5.5 | |

A real cache then ran under `bench/archive.py`, first at `4a2ed47` and then at `11bb448`. Three ran side by side, and one more with `--maps`.

| Seconds of CPU | Before | Now | Target | With maps, before | Now |
|---|---|---|---|---|---|
| A new cache serves | 3.2, 2.7, 3.4 | **3.0, 3.1, 3.2** | 3 | 4.0 | 3.9 |
| It has its history and every delta | 39.1, 39.5, 39.1 | **34.7, 35.9, 35.3** | 30 | At least 52.3 | At least 46.1 |
| Its peak, in MiB | 290 | 274 | | | |

Those runs were stopped before their next document. So an hour's deltas are timed only by the scratch program, where they take 0.56 to 0.69 of what they did, and about 0.54 up to lag 48.
For the real cache that would be 7 to 9 s and 1.8 s, against targets of 10 and 3.

## The floor of the history

A week has about 4 GB of text, which SHA-256 takes in under 3 s. By count of symbols, coding all deltas needs about 2 s more. The other 30 s go on writing that text, and on passes over whole entries with their annex, which each document has its own copy of.
Sharing those as the lean ones are shared would remove most passes, but the merge and the protocol use that type throughout. It wasn't tried.

## Wrong guesses

- I expected a client with several threads to stop [growing by a list for each](../bugs/a-client-holds-one-copy-of-an-entry.md#what-remains). After 70 periods the example had 38 MiB, against 36 before, and it got there sooner. So moved entries aren't the main cause. Each heap may be keeping the decoder's scratch space.
  A client of whole lists thus [pays 0.8 MiB](a-packed-map.md) for step 1, and gains only time on long lags.
- I expected step 3 to make the encoder three times as fast, and its own time didn't fall. My guess is that making a base used to bring its entries into the processor's cache, which the encoder must now do. No function has over 7% of the profile.
- Maps' deltas got dearer to encode, not cheaper. Each row is compared through its traits and its family's name, and a changed entry is unpacked three times.
- After step 1 the cache took a shared entry for an unchanged one, and so built deltas from wrong bases. Comparing bytes with the old build showed it. The test of every lag had used documents that shared nothing, and now decodes each from its parent.
