# A client that was shown a second list never took a true one

## How it showed

Copies of the nine authorities' keys ran a second network, and a client fetched one list from it. Back on the true network, every server sent a delta from the true list of that period. None fitted, so the client blamed them all. It would have had no list until that period left the servers' archives, a week later. A cache on such a chain was stuck too, and so was an agent's annex.

## Cause

A request names a period, and everything took a period to have one list. That holds within the promises, but the victim of a broken promise is the one who most needs the true list, and it holds the only evidence.

## Options

All but the last were only reasoned.

| Option | Verdict |
|---|---|
| Take a snapshot after any delta that doesn't fit | One lying guard would turn a delta of 2 kB into a snapshot of 494 kB from honest caches, in each period |
| Name the base's digest in the request | It tells every server who the victims are, and older servers wouldn't read it |
| Check the delta's signatures | They cover the new list's digest, of which a delta has four bytes. It proves nothing without its base |
| Fetch the twin, to be sure | Only a victim would, so that marks it |
| Count who sent such deltas | Chosen. A download in which all else fails reaches the authorities anyway, so it needs no new request |

## Fix

Of more authorities than `liars`, one is honest. So three sealed deltas of theirs that don't fit end the download, and a second asks for a snapshot. The list is stored as `split-N` before its successor is, and is never a base again.

A client with `--from`, or one that reaches no authority and has no usable list, goes by those who answer. They could have sent a snapshot anyway. Their word makes only unconfirmed evidence, which the next list's `parent` line may confirm or refute, and which displaces none that is confirmed.

A cache, and a client that wants an annex, ask one source at a time. So they need no count: the source whose delta didn't fit is asked for the whole, under the same limit on size. When a document's `parent` line contradicts the archive, the cache stops serving the twin, and fetches the true one as it would any gap. That repeats back to where the chains parted, and the twin of that period stays as the file `split`.

## What failed

The first version asked for the snapshot at once, also when fetching ahead. Servers then offer the list in use, which is the twin. In the test with a lying guard, the client also still lacked the next list 100 s after the top. It now waits for the top, and starts its tries anew.

The first rule for the annex dropped any base from before a known split. That misses a client which was sent a snapshot after a gap, and so never learnt of one.

## Tests

`splits.rs` in the tests of `crates/client` and of `crates/server`. All eight fail without the fix. The two networks were also run again as real processes.

## What remains

These were only reasoned.

- Hand-overs and revocations that the second list taught are kept. Forgetting them would let three authorities on a rival chain move a client from the true one. Asking for six signers whom the client still trusts would be safe, but the forger then only has to name four seats. `docs/promises.md` has [the proof](../design/proofs-of-the-limits.md#a-second-list-can-shut-its-holder-out).
- A victim that is away until the servers have no delta from its period gets a snapshot, and learns of no split.
- A cache on a second chain learns of that only when a later true document exists.
