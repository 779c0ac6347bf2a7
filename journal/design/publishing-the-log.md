# Publishing the log

The origin now [names the void periods](../bugs/two-ways-to-fork-a-checkpoint.md), since a count was not enough.

## The problem

[Each list commits to its ancestors](the-log-of-ancestors.md), but a root alone answers no question. Authorities keep lists for a week, so after that nobody
could say whether a list that a client had held was the one that everybody got. They may also lose their disks.

## The choice

An authority keeps each final list's period and digest, and serves them as C2SP tiles from memory. One rule covers old, empty and damaged disks, lying peers and voidings:
**leaves are only a hint until they lead to the newest document's `log` line.** It tries what it has kept with the parent added, then with all its own documents, and then each peer's tiles.

| Question | Chosen | The other option, and why not |
|---|---|---|
| Where do lost leaves come from? | Any one peer's public tiles, 630 kB a year by count | A new peer message would need a protocol version, and would share links with the round |
| Which documents give a checkpoint? | Any, cut at its final height | Taking only those that follow their parent at once would leave an authority that restarts during a run of gaps with nothing to serve |
| Which key signs? | A lasting one, which the votes put in the annex | A signing key changes every few months, and witnesses are set up by hand. A key that is only served over plain HTTP could be anyone's |
| Who tells witnesses? | Anyone, with two calls of `curl`. `since/SIZE` gives the whole request | An authority that called them would need a setting, TLS roots and retries |
| Tiles on disk? | Only leaves, in one file of at most 9 kB that each period rewrites | Static tiles take three or more synced files a period |

Each authority has its own origin, and the origin counts the void periods. Leaves that a voiding takes back are set aside in a file, since without a voiding they would show two chains.

## The crates

`tlog_tiles` and `signed_note` make the hashes, tiles, proofs and notes. They add 14 crates to the lock file, among them a second Ed25519, and none to what an app links.

- `tlog_tiles` 0.2 spells paths as Go's checksum database does, with the height and `data`, and not as C2SP does. We respell them.
- By its source, `Tile::from_path` panics on a width of 0 or a level of 64. Anyone can ask for those, so we read the three numbers ourselves, and compare the library's path with the request.

## Outside tools

Debian 12 has no witness, and conda-forge has no Sigsum. PyPI has `aics-witness`. `.ci/transparency` runs it and two readers, all unchanged, against a running network:

| Tool | Did |
|---|---|
| `aics-witness` 0.1.0 | Cosigned a checkpoint, and a later one after that authority had lost its data folder |
| `aics-tlog` 0.2.1 | Verified both signatures, and a leaf from the tiles |
| `tlog-scales` 0.0.3 | Read that leaf, and checked it against the checkpoint |

One longer run, by hand, went past a full tile and past the week of documents. An authority that was wiped at 261 leaves served a checkpoint 0.45 s after its start, from a peer's tiles.
The same three tools accepted it, and so did `sumdb/note` and `sumdb/tlog` from Debian's Go, under a short driver. `audit log` found the first list logged, though no authority held it any more.

## What is only reasoned, or open

- A voiding and an order back to merge version 4 are tested on the keeper alone, and not with processes.
- A log that such an order has ended isn't recovered, since no later document vouches for it.
- A checkpoint that claims more leaves than the audit's list can't be judged until a later audit, or by a witness.
