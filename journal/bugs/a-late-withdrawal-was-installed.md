# A withdrawal that came too late was installed, with exit code 0

A model that tested the operator's tools left this as a lead, and another showed it on real processes.

## How it showed

Operators withdrew a hand-over with the `current.txt` that they had drafted with. Meanwhile a document had named the hand-over. `handover install` succeeded, and the seat changed hands all the same. Only the authority's log said so.

## Cause

The command judged by the given document alone. Even a fresh `/v1/document` is the list in use, and for 25 minutes of each hour a newer one is signed already.

## Fix

The authority notes each naming in its key folder, where the command runs. `install` reads those notes. If a later document than the given one named another hand-over, it writes nothing, and asks for that document.
It gives no final verdict itself, since the naming may have been passed over.

I first meant to refuse on the authority's confirmation. That comes a period later, and stays on the disk for a while after a voiding has undone it.

That missed a naming which came while the authority was down. So unless the given document is the newest that can exist, `install` now also asks the authorities for theirs, and checks its signatures.
The cost is one snapshot, and at most 15 s. The tests of the commands name public hosts, so they now give the newest document, and ask nobody.

A tester, a model, then had one authority send its snapshot slowly, which used up the 15 s. A second is now asked after 3 s, and a third after 6 s. `two_slow_authorities_hide_no_naming_from_install` failed first.

## What remains

If no authority gives the naming, `install` goes on, with a warning if none gave any document. Refusing would also refuse every withdrawal during an outage. Nor can it know of a round that is still open.
It has since learnt to wait for an open round, and to say [not checked](../design/not-checked-is-a-third-answer.md) otherwise.

## Tests

`a_withdrawal_that_comes_too_late_is_refused_though_its_document_is_older`, and `a_withdrawal_that_comes_too_late_is_refused_though_its_authority_missed_the_naming`, which had been expected to fail.

Another tester showed that those three downloads share a slow link, so that none ended in 15 s. The limit is now 45 s. Only that tester's script shows this, since a test would wait as long.
