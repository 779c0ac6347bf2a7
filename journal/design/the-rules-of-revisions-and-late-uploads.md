# The rules of revisions and late uploads in release 0.6

[The design](../../docs/design.md#one-upload) explains why a revision is the time, and how a late upload is posted again. This entry keeps the detailed rules and their reasons in one place.

## Revisions

**Nothing that came from an earlier command displaces an acknowledged upload.** The merge lists each key's highest revision, and a revision is the authorities' time in seconds since 1970,
which the agent asks for before it signs. Two commands may win in either order only if they come from different folders, and overlap or follow a kill by less than a skew and a second.

An authority admits a descriptor only if its revision is above the highest of these. It answers 409 otherwise, unless the descriptor repeats one of them or retires its key.

| It must be above | Why |
|---|---|
| The key's entry. Without one its `left` line, and without that the list's floor | The merge would ignore it, or it would bring back a relay that has left since |
| Every other descriptor of the key that the authority has stamped | The next command may be told a time that is a skew earlier. The four honest stampers of a receipt then leave it no quorum |
| Every other that it has accepted or seen certified in the last 12 documents, unless this one is late | A budget prices each upload as the successor of those that wait. No promise rests on this, so a crash or a lost disk may forget some |

A refusal by the floor names the present time as the revision to exceed. Up to merge version 6 a list has no `left` lines, and its floor is 12 periods before its own start. A relay's own upload of a counter isn't held against the floor, since its date may be two hours out.
An upload that still waits for its certificate gets 409 as soon as its origin sees one for a higher revision, or for another descriptor of the same. An authority accepts 16 new revisions of a key between two documents.

Two descriptors of one revision are *twins*. If both get certificates, the merge keeps the one that is listed already, or else takes the smaller digest.

A revision below 2^30 is a *counter*, as agents of release 0.5.1 sign them. Counters are admitted in the same way, and are in order for as long as one folder alone signs with the key and is never restored from a backup.
Such an agent may restate a listed farewell though it has since sent a higher revision. So that gets 409, which names the present time, and the agent signs above it.

## Late uploads

With more faults than [promise 3](proofs-of-the-limits.md) allows, a document can lack an acknowledged upload, or pass over a final one that listed it. From the period after it was due, and after each such document, every authority that
stamped the upload posts it again. One holder is enough, and no restart, outage or refusal makes it stop. Its posts take at most a quarter of its [share](the-protocols-rules.md#spreading), which is 6 kB/s at 8,000 relays.

The relay's signature proves the upload, whatever has become of the keys that accepted it. So an authority stamps nothing without that signature, and gives the signed upload to every peer that catches up, which is then a holder too.
A peer that is given an upload without its signature asks the others that named it.

While the certificate may still be stamped, the holder sends it to its peers as it is. After that it asks them to *renew* it, which is to admit its descriptors to a new batch.
A renewal is an upload like any other, and pays like one, with these differences:

| Rule | Why |
|---|---|
| The descriptor may have any date, but must be above its key's entry, or else its `left` line. A retirement always is | The holder may have been away while it was listed, replaced and dropped |
| It must have been signed after the list's floor, unless its revision and that of the entry or line are both times, or its key has been listed ever since | What the annex has forgotten may have come later. A counter is held against the floor by its date, and nothing counts as signed after its certificate |
| It needs its old certificate, under keys of any age | A liar can't post what no quorum ever accepted, unless it has four old keys |
| Without the signature, three of the accepting keys must be present members' and neither expired nor revoked, and the certificate must be too old for a stamp | Old keys may be in anybody's hands |
| If three such keys accepted it, it needs no probe for 24 documents after its batch, unless that batch came too late for the date, as a renewal's may | Its entry would have lasted that long without an answer. After that, only a relay that is still there may spend its range's budget |
| An unlisted descriptor of the same or a higher revision bars it only if the authority has stamped that, or was handed it after a loss | Liars could show one to two authorities again and again |

A holder posts only what those rules would admit. It also stops in these cases:

- It holds a later upload of the same relay, which its votes name or whose certificate has three keys that count.
- It is a farewell, 24 documents have passed, and the key isn't listed. The list is then as the farewell would have left it.
- It retires a key that had no entry, and the annex is full. Such a key is the first to be forgotten.

So a late upload of an unlisted key is given up once the floor passes it. That takes 4,000 dropped entries, which is about 26 days at Tor's churn, and at least 168 periods unless over 100,000 entries are dropped in those.

Operators may void any document, so a holder keeps the newest upload that it stamped of each key that the annex knows, and any other until it and a later one are listed for good, or 168 documents in a row haven't owed it.
After a lost disk or a hand-over, an authority asks each peer for the newest uploads that it lacks, 32 keys a second between rounds. It takes only what its own list shows, with the relay's signature, and no vote or stamp waits for that.
Nothing that is owed is dropped for room. While 8 MiB of one origin's batches are owed, an authority stamps nothing new of that origin's. Certificates with fewer than three keys that count may be forged, so they are charged to no origin.
After each start, an authority keeps the signatures of at most 1 MiB of those from each peer.

### Before merge version 7

Lists of version 6 have no `left` lines, and an origin of release 0.5.1 sends no signature with a certificate. So these rules hold until version 7 has run for 168 periods and its first floor has risen, and again after an order back:

- Each authority notes the last 100,000 dropped entries itself, and judges by those what lies below the floor. One that was lost or away reads its notes back from its archive of 168 documents, and until then refuses what it can't judge.
- A dropped key's counter may begin again. If a voiding brings its former entry back, the return is listed once that is dropped again, provided that six authorities have kept their notes of the voided drop.
- Until the move, it stamps a certificate whose signatures it lacks.

So a late upload may have no signature, and accepting keys that no longer count. That waits for the move. It is then renewed once three seats speak for it, each by an acceptance under a key that counts, or by its *word* as a holder.
An authority gives its word for what release 0.5.1 had stamped or found proven. It also does for what it has stamped or recovered while three of those keys counted, if its next list still shows three of them seated and unrevoked.

## What this doesn't stop

- Four hundred wide ranges could use up the shares of the list. Only a range with no entry then gets one, and it takes about a thousand more such ranges to fill the list. Performance has what one party got.
- Neighbours in a range can delay its newcomers, and its changes other than keys and addresses, by a turn for each of their addresses. With over 256 of those, or a lying authority's help, they can do so for ever. So can one, to the changes of a listed relay whose uploads can't come from its first address. Uploads that answer only four or five authorities' probes
  take room in those authorities' budgets for 15 documents.
- An authority that loses its disk learns from the list what each range has spent on new entries, but not on changes or on uploads that still wait. The network may then admit another quarter of a burst for each range, once. A crash can forget the charges of its last moment.
- If relays in 20 wide ranges come four documents before the rest, or any relay 196 before them, only they are founders, and so guards. Raise `founding-documents` to cover the rest, which works afterwards too.
- A cache that serves only the authorities passes its test downloads. It gets no more than its range's share of clients, and they turn to their other guards.
- A lying authority that has kept a certificate to itself can have it renewed long afterwards. So an upload that got no receipt may still be listed, until a higher revision is.
- Going up and down costs a range nothing, and nor do nicknames and contacts.

## Limits that can't be divided further

- While an authority is down or lies, each range that floods an origin can delay by 30 ms an upload that doesn't go first. Some forty may keep it waiting for all its 10 s.
- Repeats wait in one line for the peers' word that their keys aren't retired, and 128 are asked about each 50 ms. A range that fills its open uploads with replays delays another's repeat by 0.1 s.
- It takes 24 ranges to use up the retirements of unlisted keys until the next document, and eight new ones for each further document. The last quarter of the new relays goes one to a range, so at 8,000 entries it takes 137 ranges to use those up. Neither affects a listed relay.
- It takes 103 ranges to hold all the probes. That keeps out new relays. A listed relay has a probe of its own, unless the flood also has over a hundred listed relays, in over 32 ranges.
- In the first and last documents of the founding, only the shares of stamps limit new relays. With a lower limit, a few dozen ranges could keep honest relays from being founders.
