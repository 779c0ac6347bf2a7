# A warm client writes every line

`bench/arti warm` times `decode_lean` and `verify` on an hour's delta of 8,885 real relays. Run in turn with release 0.4 on an idle machine, 6f3297ca took 5.17, 5.43 and 5.29 ms, against 3.26, 3.44 and 3.21. A cold start hadn't changed.

## The cause

Signatures cover a list's text. Release 0.4 kept the old text, and copied its unchanged lines. A client now [keeps no text](../bugs/clients/a-client-holds-one-copy-of-an-entry.md), so it writes every line into the hash.

In `perf`, writing lines was the largest part. Over half of its samples were on two loads: the lengths of the entry's version and policy, each of which lies behind a pointer. `LeanEntry::preload` read only the policy's pointer, and nothing behind it.

Those loads missed the cache because of the benchmark's base. It came from the importer, which gives each entry texts of its own. A client's base comes from the decoder or from its store, and both share equal texts. In 0.4 short texts lay within the entry, so this made no difference.

## What was tried

These are five alternating runs on a very busy machine, so they are given as Arti's time over ours in the same run.

| | Arti takes so many times as long | Verdict |
|---|---|---|
| Before | 10.5, 10.0, 7.6, 8.6, 8.5 | |
| `preload` reads both lengths | 11.1, 11.0, 9.2, 10.4, 10.6 | Kept (6e1eed5a). It should help only where texts aren't shared |
| That, with a decoded base | 14.2, 14.4, 14.8, 12.0, 12.3 | Kept (f2d0af41). **This changes the benchmark, and makes no client faster** |
| Keep the text again | Not built | It would take a warm `fetch` of 50,000 relays from 26 MiB back to 48 |

## Result

These ran in turn on an idle machine. Release 0.4 was given the decoded base too.

| ms | Ours | Arti, in the same runs |
|---|---|---|
| 0.4, with the imported base | 3.23, 3.38, 3.18 | 50.8, 56.0, 51.1 |
| 0.4, with the decoded base | 3.25, 3.28, 3.32 | 50.8, 53.3, 51.6 |
| f2d0af41 | 4.46, 3.94, 3.94 | 64.4, 50.5, 50.7 |

So about 0.7 ms of the 2.0 is real, and stays as the price of the smaller client. [The floor](client-cpu.md#after-signatures-were-checked-singly) is 1.7 ms, for the hash and the signatures.

The delta's encoder also calls `preload`, and needs neither text for most entries. In the same runs, the example `steps` built a delta of 80,000 relays in 84, 74 and 66 ms, where 0.4 took 72, 88 and 69. The change wasn't timed alone there.
