# Two lists of versions

One `recommended-version` list served clients and relays. Recommending Tor 0.4.9.11 told every client to move to it, and every agent too, since an agent is a client.

| Option | Verdict |
|---|---|
| A prefix in the one list | Release 0.2's clients would be told to move to `relay-0.4.9.11` |
| A `param` for each version | No change of format, but a name has only 40 bytes, and each old version needs a vote of zero |
| The old line for relays, and a new one for us | Shipped clients read the old line, so they would stay wrong |
| The old line for us, and a new one for relays (a79c589) | Chosen. Release 0.2 carries the new line through deltas and ignores it |

Configurations of 0.2 use `recommended_versions` in both senses, and refusing either would have stopped an authority at its upgrade. Our releases have exactly three
numbers and Tor's have four, so a word that can't be ours counts for the relays' list. Relay software with three numbers needs the new key.

The cost is that agents of 0.2 no longer hear that their relay's software is old, and hold its version against our releases if any are recommended.
With 0.2's binaries against the new authorities, `fetch` took the new line by a delta and gave no advice.
