# A liar could bring back an old onion key

A model that reviewed uploads found it.

The agent saved a revision only once it had a receipt, so after a restart it could sign that revision again, or a lower one. A liar that had kept the first descriptor could have it listed.
Authorities helped: an acceptance that no range paid for was not stored, so after a restart one accepted a second descriptor of a revision.

The agent now writes the file `revision` before it sends a new one, and starts above it. Authorities store each acceptance before it leaves, in a record `accepted-`, which release 0.3 ignores.
A trial stored them as charges, which broke the tests that count those. If an old descriptor is listed all the same, [the agent takes the entry back](an-agent-kept-a-strangers-key-running.md).

The tests are `a_revision_that_got_no_receipt_is_not_signed_again`, `it_accepts_one_descriptor_of_a_revision_also_across_a_restart` and
`an_acceptance_is_stored_before_it_leaves_and_forgotten_with_its_certificates`. A batch of free uploads now costs each authority a second sync, and the agent writes one more file.
