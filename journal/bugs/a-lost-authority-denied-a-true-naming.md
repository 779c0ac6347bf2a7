# An authority that had lost its disk could deny a true naming

A model that tested the fixes to voiding suggested it, and a test in virtual time showed it.

## How it showed

An authority had held a true document that named a hand-over, and its key folder had no note of that, as under release 0.3. It lost its disk, and periods were voided. It then denied the naming.
With two liars and three that had never seen it, that makes the [six denials](voiding-left-four-pledges-in-doubt.md) which end a pledge, though a true document may rest on that pledge. The test shows the denial, and not a second document.

## Cause

A start notes the naming from the newest document, which makes up for a missing note. Without a document there was nothing to note, and it answered at once.

## Fix

A member neither gives nor counts a denial until it has caught up. It then has a document as new as any that it voted on, and every document after a final naming repeats it.

## Cost

A pledge in doubt can last one ping longer. Six that have caught up are needed for a document anyway.

## Tests

`it_denies_no_naming_until_it_has_caught_up_with_the_documents` and `its_own_denial_does_not_count_until_then`.
