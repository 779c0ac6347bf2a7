# One datagram with a huge period stopped a server

Found by a model that tested release 0.6.

**How it showed.** In a network with key proofs, five pulls a second to each server, each naming period 2^64 - 1, left 35 of 36 new clients without a list.

**Cause.** `has_map` added a constant to the asker's period, and release builds check overflows. The panic ended the loop that reads datagrams and gives every reply its turn, which then paused for a second.

**Fix.** `Period` has `after`, `before` and `since`, which saturate. A panic in one datagram's handling now ends only that request. [What a panic may cost](../design/what-a-panic-may-cost.md) has the rest.

**Test.** `the_last_period_that_can_be_named_is_only_lacking` and `a_request_that_meets_a_bug_costs_no_other_its_token_or_its_answer`. With the sum put back, the fuzzing of a whole server fails within its eight usual seeds.

**Cost.** None was expected, and none was measured.
