# A withdrawn member could introduce its sealing key

Overtaken in part: [an introduced server is now no witness](an-introduced-server-was-a-third-liar.md).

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

### Why six confirmations aren't asked for

Only one hand-over an epoch has six, so they would tell. But a client must then refuse every introduction without them, or the withdrawn member leaves them out. So every true newcomer must have them, and not all do:

- Members send confirmations only while their hand-over is the next one. A newcomer at its leaver's address can start only once the leaver has stopped, which operators do after a document has recorded the hand-over. `new_identity_at_the_same_address.py` was run both ways. A newcomer that started at once had stored them. One that started four documents later had none, though its eight peers had.
- Release 0.3 stored none, so nobody has them for its hand-overs.

Their clients would be [locked out again](a-lost-sealing-key-locked-new-clients-out.md), which is the case that introductions exist for. The member of a hand-over that a voiding undid has six as well, and a client with the first network file can't know that they are void.

A whole fix needs a new step between peers, in which the present committee signs which hand-overs took place, and each newcomer collects and stores a quorum of those. That changes the peer protocol and the introduction, and was not written.

## Tests

`the_time_that_comes_under_an_introduced_key_is_no_authoritys_word`, `a_withdrawn_member_gets_no_second_question_from_a_client_that_knows_its_rival` and `a_member_whose_handover_has_not_begun_introduces_nothing`.
`a_withdrawn_member_gets_no_second_question_from_a_new_client` is expected to fail.
