# A withdrawn member could introduce its sealing key

A model that tested the fixes to downloads saw this by reading, and tests on the client's rig then showed it. It is only partly fixed.

## How it showed

A hand-over at a URL of the network file was approved and then withdrawn or replaced. Its member, who never had a seat, answered from the path with [an introduction](a-lost-sealing-key-locked-new-clients-out.md).
A client with no usable list sealed its next question to that member, and marked the time in the answer as an authority's sealed word. Three such words end a client's doubt about its clock, so two liars lacked only this one.

## Cause

Approvals show that a hand-over may take place, and not that it did.

## Fix

- The time that comes under an introduced key counts as plain text.
- An introduction must agree with the hand-overs of the client's newest list, however old that is, and its member must not have left in a later one.
- Its hand-over must have begun, so one that is approved for next year gives nothing.

The same model noticed that the poll of the authorities' clocks takes no introductions. By the first rule it has no use for them.

## What remains

A client with no list, or one from before the hand-over, still seals to such a member. The question names no period, so it shows only that the client wants a snapshot, as its plain requests for blocks do. The member can then lie as one fallback can.

Nothing in an introduction tells it from a true one. A rank doesn't, since the member leaves out its rival. A receipt names only the epoch's number, which the rival shares. A document's signatures need its whole text, and the path could make any client read that.
Six confirmations would do, but a newcomer doesn't store them, and hand-overs from before this release have none. That was not attempted.

## Tests

`the_time_that_comes_under_an_introduced_key_is_no_authoritys_word`, `a_withdrawn_member_gets_no_second_question_from_a_client_that_knows_its_rival` and `a_member_whose_handover_has_not_begun_introduces_nothing`.
`a_withdrawn_member_gets_no_second_question_from_a_new_client` is expected to fail.
