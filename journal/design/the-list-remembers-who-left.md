# The list remembers who left

## The problem

A list lacks an upload that was never listed just as it lacks one that was listed, replaced and dropped. Only the first may be posted again. Each authority kept private notes of drops to tell them apart, and
proved an old upload by its holders' words, which needed marks for hearsay and a history of keys. That was 742 lines in four files, and four tests were expected to fail beside them:

- A late upload was lost if its accepting keys were revoked and all its holders lost their disks, since a peer that caught up got no signature.
- Receipts were lost if more than 168 lists were voided.
- A relay's return was late or lost if a voiding undid its drop, since its counter had begun again.
- At periods of a minute, an old descriptor brought back a relay that had left.

All four now pass.

## The decision

The annex of merge version 7 names each dropped entry's last revision, and one function, `Departures::bar`, tells both a holder what is owed and a peer what to admit. The relay's signature is the proof.

### Where the lines go

| Option | Verdict |
|---|---|
| A line for each entry, up to 100,000, as first designed | Release 0.5.1 carries only 4,096 annex lines that it doesn't know, and `sanctioned` lines may take 4,000. Its caches would have refused the list |
| Full lines of 119 entries | A delta repeats any line that changes, so each would carry about 2 kB more |
| **A line for each list that drops entries** | A delta carries only the new line, 34 bytes for each entry. Old lines are joined only when lines run short |

The codec is unchanged, since old readers fix it. So 4,000 remembered entries add about 140 kB to a snapshot with an annex, by arithmetic. The design had guessed 3 bytes a relay. Clients without an annex get nothing more.

### The floor

The first design took the highest forgotten revision, capped at 12 periods ago. One throwaway key a period that signs the highest revision pins that at its cap, which loses every late upload, and forgotten counters never raise it.
So the floor follows from when the newest forgotten entry was *dropped*, which no key can choose. A flood shortens the memory to 168 periods, and further only with over 100,000 drops in those.

The design had one comparison: the entry, else the line, else the floor. That is unsafe for counters. A key that was forgotten at 50 and began again at 1 could have its ancient 50 posted over today's 2. So the floor applies
unless both revisions are times, or the key has been listed since.

I first took a descriptor's word for when it was signed. An attack showed, with no fault at all, that one with the highest revision, or from voided future periods, stayed above the floor. Its holders listed it again whenever the annex had forgotten it,
and enough of them would have stopped an origin's stamps for good. Nothing now counts as signed after its certificate, and a void one is dated by the voiding.

The merge never looks at the floor or the lines. An upload that was admitted just above the floor is listed even if the next list raises it.

### The move from version 6

The first floor is 12 periods before the last list of version 6. Every expired upload lies below it, and so would have been lost at the move. A floor of zero would have revived every relay that had ever left.
So the private notes stay, in `previous_release/drops.rs`, until the annex's own memory is 168 periods long and its first floor has risen. An order back fills them from the last annex.
Holders' words stay likewise, only for what lacks a signature, and count only once all nine have upgraded. That made the history of keys and the marks for hearsay needless.

My first version of the notes ignored the documents that an authority had skipped. A holder that had been away would then go on posting a dropped upload, where peers used to tell it to stop. It now reads what it skipped from its archive.

### Signatures

| Option | Verdict |
|---|---|
| In every certificate | A third more bytes in all that spreads before the cut, and shares are counted in those bytes |
| A new message that asks for them | A holder that recovers an upload before it is late would have to ask for thousands, or risk having none |
| Paging every key's newest descriptor to a lost peer, as first designed | Built later, for [listed uploads](#four-losses-that-the-first-version-left) alone. What is owed or open is handed on already |
| **From the batch, which every peer gets first; in a repeated certificate; and in a catch-up** | No more bytes while all is well. A peer that missed the batch stamps 1.5 s later |

A liar can be first to give a recovering peer an upload, without its signature. The peer then asks each other that named it.

While writing this I found that a peer skipped the check of a descriptor whose digest it had seen, though a digest doesn't cover the signature. A liar could have had it keep a bad one. It now compares the bytes.

### Long voidings

The reserve keeps the newest stamped upload of each key that the annex knows, and cuts the rest of its batch out after 168 lists. Each archive keeps the last list before its four longest gaps.

## Four losses that the first version left

Each was first only reasoned, and then got a test in virtual time that failed. What release 0.5.1 did is from its source and its own tests, which weren't run again.

| Loss | In 0.5.1 | Fix |
|---|---|---|
| On version 6 a counter begins again after a drop, and a voiding brings the former entry back. Its second drop was taken for the return's | Listed late | The notes of voided drops are back. They also overrule the annex for that key, in case the list moves to version 7 in between |
| An upload that was stamped without its batch had no signature and no word, and was lost when its accepting keys expired | Kept | A word for it, once a list from the stamp's period shows three of those keys unrevoked |
| An upload that stayed late for 168 periods after the move was given up with the notes | Kept for 100,000 drops | The notes stay until the first floor rises, which is when any other late upload goes |
| A listed upload whose list is voided after all its stampers have lost their disks | Lost too | `refill.rs` |

Two smaller cures were rejected by reasoning. Refusing a counter at or below a noted drop, as version 7 does, would do nothing for what six authorities of 0.5.1 acknowledge.
Refusing to stamp without a signature on version 6 would not help a holder that recovers an upload from that release.

The word has a price. Thieves of four keys, beside two liars, can have a forgery stamped while the list still trusts those keys, and then renewed after their revocation.
A holder can't tell that from a true upload, and those thieves could have had it listed at once. Release 0.5.1 chose the same.

For the refill, naming listed uploads in the catch-up would have been five lines. But the authority would then count as down until it had fetched about 10 MB at 8,000 relays, by arithmetic.
The first design kept a bounded space for each peer, so that a liar's higher descriptor evicted nothing. Taking only the very upload that the list shows needs no such space.
A certificate whose keys no longer count may have a false date, so the search for its key goes on among the other peers.

## What remains

- A late upload of an unlisted key is given up once the floor passes it.
- A rival chain leaves no gap, so it must still be voided within 168 lists.
- A refill takes minutes, and release 0.5.1 answers none. A listed upload is lost if its last honest holder loses its disk before a refill has reached it, and its lists are then voided.
  Uploads without a signature, and those of a committee that a voiding has undone, aren't handed on.
- On version 6, a counter's voided return is lost if four authorities lose their notes of the voided drop, as in 0.5.1. Only void lists show that drop, and no archive keeps those. The test is an expected failure.
- An upload without a signature gets no word if four of its accepting keys are revoked or unseated before its holder's next list.
