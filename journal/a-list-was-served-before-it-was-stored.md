# A list was served before it was stored

A model met this as [a test that failed by chance](two-tests-raced-the-disk.md). An authority served a new list, was killed, and came back without it. `Archive::insert` published first and wrote afterwards, to save time.

It now writes first. Caches still serve first, since their copy can be fetched again. The test is `an_authority_serves_no_document_while_its_write_lasts`.

**Cost.** Each list leaves an authority later by the time that it takes to encode, check and sync it. An authority whose disk stalls serves no new list, so its followers get that from others.

**What remains.** An authority whose write has *failed* still serves the list from memory. It is silent in the protocol until a retry succeeds.
