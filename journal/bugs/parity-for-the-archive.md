# Parity for the archive

## The problem

One flipped bit cost up to seven lists, or a period's votes, once the authorities had dropped them. The archive also harmed itself: it renamed a file to `NAME.damaged` if it couldn't decode it, though its checksum was good.
One start of a release with a faulty or older decoder would have put sound files out of use.

## The options

The costs are calculated, for 8,000 relays and an archive of 2.5 GB a year.

| Cure | More a year | Covers |
|---|---|---|
| Deltas both ways | 39 MB | Lists, but no votes, which are 96% of the bytes |
| Merging the kept votes again | None | No signatures, no votes and no old merge version |
| **The exclusive or of each 64 files** | About 100 MB | Any one of them, damaged or deleted |
| Reed-Solomon with two such files | About 200 MB, and a dependency | Any two |

A parity file is only added, like all others. It names each member's digest, since a list that is fetched again can have other signatures under the same name. If that happens, or two members are lost, the rest get new parity.
The old file stays, because a backup may bring one of the two back.

Damage that a read comes upon is mended at once. The shelf to check now follows from the clock. It had been counted from the start, so an archive that was often restarted never checked its old shelves. That was found by reading, and has no test.

`parity_makes_any_one_file_again_with_no_servers_help` deletes each older file in turn, parity files too, and gets the same bytes back. A lost disk still needs a backup. Reed-Solomon [was added later](two-damaged-files-were-lost.md).
