# An owner was told that a key was retired when it wasn't

A model that tested relays on real processes found it.

`--retire` gave up while four authorities were down. Later the five that had accepted it answered 410, and the agent said "retired for good". No document ever retired the key, and the thief went on using it.

[An acceptance counted as a retirement](a-thief-kept-a-key-from-being-retired.md), and three answers convinced the agent. Now 410 means that the retirement is listed or stamped there,
and the agent needs six such answers or a document. Three would not do: two can be lies, and one honest stamp promises nothing. A command that gives up says that it may still take effect.

The tests are `a_key_is_retired_by_a_stamp_and_not_by_an_acceptance`, `a_document_that_retires_the_key_ends_its_uploads_whatever_the_authorities_say` and
`six_authorities_end_the_uploads_of_a_retired_key_and_five_do_not`. The last replaces a test that demanded three.
With four authorities silent, the agent of a retired key now goes on until it sees a document.
