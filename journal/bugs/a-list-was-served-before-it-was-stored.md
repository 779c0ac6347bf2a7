# A list was served before it was stored

A model met this as [a test that failed by chance](two-tests-raced-the-disk.md). An authority served a new list, was killed, and came back without it. `Archive::insert` published first and wrote afterwards, to save time.

It now writes first. Caches still serve first, since their copy can be fetched again. The test is `an_authority_serves_no_document_while_its_write_lasts`.

**Cost.** Each list leaves an authority later by the time that it takes to encode, check and sync it. An authority whose disk stalls serves no new list, so its followers get that from others.

**A write that fails.** The authority then serves the list from memory, and that is right. The list has six signatures, so it is its period's only one, and others hold it. Keeping it back would only make it late.
What must not outrun the disk is a vote or a receipt that rests on the list, and the authority is silent in the protocol until a retry succeeds. The tests are `a_document_that_cannot_be_written_is_served_and_written_on_a_later_try` and `nothing_is_said_until_a_document_whose_write_has_failed_is_durable`.
