# How relays' offline keys rank under timed revisions

This is a decision for work that isn't built yet. All of it is reasoned.

## The problem

A relay's identity key can stay offline and certify a *signing key*, with a serial number and an expiry. The design in a8558542 gave each serial 65,536 revisions of its own, so the owner's next key outranked all that a thief of the last could sign.
A revision is now the authorities' time, which fills the whole field. A thief can sign 4,294,967,295, and the owner must still shut it out with one upload.

## Options

| Option | Against it |
|---|---|
| Keep the ranges of revisions | Such relays would count again, and lose the order between their folders. The floor couldn't read their revisions as times |
| Refuse revisions that are ahead of the clock | The owner could then outrank the thief, but the thief could do the same a second later. It would also stall agents that count, once a liar has led them ahead |
| The same, and hold a key's revisions below its expiry | The thief wins until the key expires, which may take 400 days |
| Record revoked serials in the annex | It is a second memory beside the entry, which strangers can grow |
| Rank by the pair of serial and revision | Chosen |

## The decision

**A descriptor's rank is its serial, and then its revision.** A retirement still outranks all. A descriptor without a certificate has serial 0.

| Where | Rule | Why |
|---|---|---|
| The entry | Its annex line has the serial, unless that is 0. This is part of merge version 7 | The list must remember what outranks the thief. Readers of 0.5.1 carry a further word |
| The `left` line | Its word becomes `ID,REVISION,SERIAL`. Today's readers skip further fields | Otherwise a drop would let the thief back in |
| The floor | It stays a time, and ignores the serial | It follows from when entries were dropped, so no revision can move it. No upload counts as signed after its certificate, so none stays above it |
| The merge, admission, votes, the reserve and `audit receipt` | They compare through `Profile::rank`, which has 64 bits. A 16-bit serial fits above the revision | One comparison has one home. `Revisions::place` and `Departures::bar` still compare bare revisions, and must change |
| A conflict | It names the serial beside the revision. An agent passes a revision only of its own serial | So the thief's revision never reaches the owner's folder, and the owner's next one is the present time |
| The agent's folder | It notes its last revision for each serial | The same |
| The limit of 16 new revisions for each list | It is counted for the highest serial apart from the rest | The thief could use it up |
| The identity key itself | It signs a descriptor under a certificate for itself, with a serial like any other | At serial 0 it could never come back online. It needs no special rank, which nothing could then outrank |
| Serials | They are the day's number, or the folder's highest and one | An offline folder from a backup needs no memory |

## The three hazards of the port

1. **The gate.** Such a descriptor is admitted only on a list of merge version 7, since 0.5.1 can't read it. That holds only if version 7 and offline keys are released together. Otherwise they need version 8.
   An order back to version 6 drops the serials, so it must also be refused once a list has one, as the return to a version without capabilities is.
2. **Dates.** The rule that a higher revision must not be signed earlier is gone, so a thief has no date to use.
3. **A signature alone.** What a peer hands on ranks by the same pair, so a stolen key bars only its own serial. `verify` must still check the certificate's signature, and that only the identity key retires a relay or makes it a cache.

The expiry is held against the authority's clock, also for a late upload. The thief chooses the revision and the date, so neither can show that a key was good. A late upload whose key has expired is then given up.
That loses nothing of use, since its relay answers no probe with that key either.

## What remains

- Until the owner uploads, the thief can move the relay or have it leave.
- Once the list has forgotten the `left` line, a stolen key counts again until it expires. The owner's next upload shuts it out again.

## Tests to write first

The thief signs the last revision, and then the owner's one upload is listed and the thief's next is refused: while listed, after a drop, after a lost disk, and after a voiding. The owner's revision is then the present time.
