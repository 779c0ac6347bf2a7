# An archive and a single upload at 50,000 relays

The figures are from release builds on real processes, on a busy machine. The first three rows ran side by side on one network, with twelve sources.

| | 0.5.1 | Now | Target |
|---|---|---|---|
| The archive's download until a period after its start | 91 MB | 43 MB | 40 MB |
| Its processor time in a calm period | 1.7 to 1.8 s | 1.1 to 1.4 s, before the second change below | 1 s |
| Its peak memory | 518 MiB | 381 MiB, before the same | 250 MiB |
| Its peak while it takes four lists and the founding votes from another archive; memory afterwards | 451; 349 MiB | 297; 162 MiB | |
| A repeated `relay --once` | 1.5 to 3.0 MB | 18 kB, and 30 to 38 kB a period later | 100 kB |

## The archive

**Each source sent a snapshot, and each delta was decoded.** One source now sends the snapshot, and the others show the last 4 kB of their text. A shared signature line proves the same list.
The `etag` that was used for old twins covers the signatures, which differ between servers. A frame's checksum has only 32 bits, which those who can split a list could match.
What remains of the download is one snapshot, 26 MB of founding votes, and the next list's votes.

**It repeated each merge and threw the result away,** and opened each vote twice. Ending that took the peak with four lists from 461 to 380 MiB. Giving freed memory back at once, as the other servers do, took it to 297.
The rest of the peak is the founding votes, which are held as they came, decoded, and encoded again. Dropping the first copy early would free the turn for long replies, and another source would send them again.

## The upload

The command ended at its receipt, before its client had stored the list. Where it had stored one, the next run fetched the whole annex. It now waits up to 2 s for that write, and wants the annex only after a failure or 5 s.
