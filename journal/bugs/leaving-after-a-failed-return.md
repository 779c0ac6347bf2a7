# `--leave` was refused after a failed return, and when it was repeated

Found by a model that checked every promise on real processes, and by one that tested [an earlier fix](a-second-leave-was-ignored.md).

## How it showed

A relay left, and its agent ran again in an outage and got no receipt. From then on `--leave` exited with 1, though the relay was listed as leaving. Release 0.3 does the same.
A second `--leave` for a stopped relay failed too, until a document showed the first.

## Cause

Only one farewell for each run was free and spared the probe. But nobody can know whether a farewell is the first: those that were down never heard of the return, and its operator
can't tell whether a revision without a receipt will be listed. So the only safe farewell has a new revision, and that needed a probe of a relay that had stopped.

## Fix

A probe protects an address's budget. So a farewell that spends nothing needs none, however often it is said. It is priced against the last descriptor that is sure to be listed,
which is a certified one or else the entry. One with a price is spared if the key was active there since.

Every upload started an entry's 24 idle documents again, so free farewells would have let a former tenant hold its room in a range for ever. In merge version 4, a farewell
for an entry that is already leaving keeps that count, and only holds it at 8. The entry then outlasts every certificate of an earlier revision, and no further farewell is free.

## What was ruled out

- Sending the same bytes again [gave a wrong answer](a-second-leave-was-ignored.md).
- Keeping the count as it is lets an entry be dropped while a liar holds the certificate of its return, which would then list it as active.
- Paying from the entry's allowance spends what is kept for a new key.

## Cost

The digest of merge version 4 changed. Under version 3 a former tenant can keep its entries listed as leaving. A relay that has been listed as leaving for 8 documents can't say so again
without a probe, and the command then says that it has left.

## Test

`each_leave_takes_effect_whatever_has_come_before_it` plays leave, return and leave on real processes, and `a_relay_may_leave_again_after_a_return_that_found_no_quorum` a return that fails. The rules have `a_farewell_may_be_repeated_for_nothing_before_a_document_shows_it`,
`one_that_has_left_may_leave_again_whether_or_not_we_have_heard_of_its_return`, `farewells_keep_no_entry_listed_once_it_has_been_idle_for_eight_documents` and
`a_second_farewell_keeps_an_entry_only_until_earlier_certificates_have_expired`.
