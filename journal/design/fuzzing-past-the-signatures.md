# Fuzzing past the signatures

Nearly everything that a node reads is signed, so a plain fuzzer tests the first few lines of each
handler and then fails a signature check.

| Option | Why, or why not |
|---|---|
| Sign each mutated message again | Needs code for every signed field, and real Ed25519 would take most of each run |
| Skip the checks under `cfg(fuzzing)` | Puts a bypass in the product's one verifier. And a fuzzer that forges quorums breaks promises that were never made, so only panics could count |
| Replace the Ed25519 crate in the fuzzing build, with one authority's keys open | Chosen (43ddb22); the other two were not built. It is the promises' threat model, so a split, a late document or a false accusation is a finding |

The first `peer` target, which was never committed, changed bytes only. Its corpus filled with inputs of a few dozen bytes that
weren't messages, since a dropped message also moves the coverage, and each cost a whole run at about
50 a second. It now refuses what doesn't decode, and mostly changes decoded fields. With the check on
proofs of equivocation removed, it framed an honest authority in 17 s, seeds included.

## Found

| Fault | Fix |
|---|---|
| A vote of 24 MB with 3.5 million parameters took 3.4 s of processor time and 185 MB to refuse, on the protocol's thread, where a view lasts 2.5 s | Names are counted before they are sorted: 0.12 s and 26 MB, of which 24 are the input (fe7ac48) |
| A damaged uptime file overflowed its counters | They saturate (fb42858) |
| `j[::1]:1` passed as the host name `j[` | Refused (fe7ac48) |
| A Tor consensus dated after 2106 made the import panic | Refused (fe7ac48) |
| A Tor address with a zone made a body that its own text didn't match | Refused (fb42858) |

The first is the one that mattered, and no fuzzer found it: inputs of 16 KiB can't. It came from
asking of each limit what is built before the limit is applied.
