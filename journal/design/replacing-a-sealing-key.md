# Replacing a sealing key

Two faults had one cause: the network file was the only place where a client could learn the sealing key of a fallback or an
authority. A newcomer by hand-over had none there, and was asked in plain text. A fallback that changed its key was lost to every
shipped app, and `status` didn't notice. Fixed in 848f75d.

## Authorities

| Option | Why not |
|---|---|
| A word more in the `handover` line | Release 0.2 reads the rest of that line as approvals, and refuses the document |
| The key hidden in the URL or the peer address | Both are checked to be only a host and port. It would not help to replace a key either |
| A second line, with approvals of its own | One more signature for six operators to make, and again no way to replace a key |
| The server signs its key, and the client fetches that first | Two more round trips, and a refusal of that request would need a rule of its own |
| **Each vote names its authority's key, and the document lists it** | Chosen |

The last needs no ceremony, covers founders too, and a liar can change only its own line. It adds nine header lines. Between a
hand-over and the newcomer's first vote there is no key, and the client then leaves that authority out.

## Fallbacks

A fallback is also a listed cache, so the list has its key already. The question was which entry is the fallback.

- **By address:** a fallback is usually a name, which a client behind a proxy can't resolve. And whoever shares the host, or is on the
  path to it, can list an entry at its address, and would then read what clients seal to it.
- **The old key signs the new:** no help when the old key is lost or stolen, which is when keys are replaced.
- **By identity, named in the file:** chosen. Release 0.2 refuses unknown tables in the network file, so the identity is one more row of
  `[sealing_keys]`, which 0.2 ignores and still counts in the fingerprint.

A cold client has no list, so nothing can tell it a new key safely. The server therefore goes on opening retired keys. It can't tell
from a question which key it is for, so junk costs one key agreement for each key. That is why only three are kept, and why each try
counts towards the limit on agreements in a row.
