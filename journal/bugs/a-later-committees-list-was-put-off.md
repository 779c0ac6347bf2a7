# Three that had missed a hand-over put its list off until the deadline

Found by a model that tested the fixes on real processes.

## How it showed

A partition healed just after a cut, with six connected. Three of them had missed a hand-over, and the list came 0.45 s after its deadline of 5 s.

## Cause

[The rule against hidden documents](hidden-documents-delay-a-round.md) takes an old document when a leader or four vote on it. The holders voted in the next committee, so their votes didn't count.

## Fix

A document of a later committee is taken at once, and is fetched from a peer that claims to act in one. Liars can use that once for each hand-over. The same script now has the list after 0.94 s.

## Test

`it_puts_off_no_document_of_a_later_committee`.
