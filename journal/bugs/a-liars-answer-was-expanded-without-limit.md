# A liar's answer for the decided document was expanded without limit

Found by a model that reviewed the round.

## How it showed

An answer of 2.9 MB made an authority rebuild and hash 52 MB before it found the digest wrong.

## Cause

A quorum's commits lifted the limit on new text, but they vouch for a digest and not for an answer.

## Fix

The limit stays until three peers have given long answers, so that one is honest, or until the deadline has passed.

A length in the proposal would not do: an authority may learn of a decision without ever seeing the proposal, and a lying leader chooses what is in it.

## Test

`a_liars_answer_for_the_decided_document_is_not_expanded_without_limit` and `a_decided_document_that_is_truly_huge_is_read_on_three_answers_or_after_the_deadline`.

## Cost

A document with more new text than 4 MiB and than its whole parent, which fewer than three hold, is fetched only after the deadline.
