# A client holds one copy of an entry, and no text

[A packed map](../speed/a-packed-map.md) overtakes what this says of maps, and has later figures.

## The problem

The target was a peak of 20 MiB at 50,000 relays, and 10 with the map. Release 0.4 needs 60 for a warm `fetch`, and 121 for `follow --out`. It held two lists, each as entries of 176 bytes and as text, and parsed `--out` to see what was in it.

## The floor

With 100 relays `fetch` has 12.5 MiB resident, and the embedding example 8.5. All but 2 to 3 MiB of each is code, which the kernel maps in large pieces and can drop at any time. A relay's id and key add 2.3 MiB at 50,000, and a first download 2.7.

The public fields of an entry have the standard library's types, and take 136 bytes at the least, which is 6.5 MiB. Paths are lent as such entries, so a map's are as large. While that interface stays, `fetch` can't reach 20 MiB, and no program 10.

## What each step gained

These are peaks in MiB at 50,000 relays, from `bench/one_client.py` on a busy machine. The first two rows were built without LTO.

| Step | Cold | Warm | Warm, with `--out` | `follow --out` | The example, after six periods |
|---|---|---|---|---|---|
| With [the new store](a-list-is-stored-as-its-changes.md) | 42 | 56 | 93 | 115 | 54 |
| Entries are shared, and their texts are one pointer each | 42 | 48 | 88 | 108 | 48 |
| No text is kept, and `--out` is compared in pieces | 31 | 26 | 26 | 31 | 24 |
| The download is held once, and freed pages go back at once | 28 | 25 | 25 | 28 | 23 |
| The same with a map | 25 | 25 | 25 | 27 | 21 |

An entry is a counted pointer that dereferences to its fields, so programs read it as before. With the count, the allocator's rounding and the pointer it takes 168 bytes, and a second list adds 8 for each that is unchanged. Two flat lists would take 272. Holding the next list as a delta was only reasoned: a program has both lists at the switch, so its peak would stay.

## Time

A warm `fetch` takes 105 to 116 ms of CPU, where 0.4 took 180 to 204. A cold one gained nothing that three runs can show: 118 to 128 against 120 to 149, and with `--out` 145 to 153 against 125 to 141, since the text is written twice. Its profile is flat: a quarter is the kernel's, and no function has more than 7%.

- Sharing first made a cold start slower, by about 40 ms of 250. Sorting the pointers left the entries in order of address, and every later pass missed the cache. The sort now moves the fields.
- Sixteen path guards were drawn by weighing the list sixteen times. That and the step for the download saved about 25 ms together.
- A delta used to copy unchanged lines from the old text. Now all are written, so IPv6 addresses no longer go through the formatter. That saved about 5 ms a list.

## What remains

glibc gives each thread its own heap, and a changed entry moves to the heap of whichever thread decoded it. After 110 periods the example had 33 MiB with two worker threads and 41 with eight, where it had 111 before. With `MALLOC_ARENA_MAX=1` it had 20. Each heap should stop at one list's size, which was only reasoned. A thread of the library's own would end this, but would not survive a fork. `follow` has one thread, and stayed at 28 MiB for 60 periods.

A client that wants whole lists where relays prove their keys holds the map too, and makes it anew for each list. Its warm `fetch` takes 43 MiB and about twice the CPU, and `follow` 53 MiB.
