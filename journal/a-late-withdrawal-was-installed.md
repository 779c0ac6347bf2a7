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

## What remains

The command opens no connection. It can't know of a naming that its authority hasn't received, because the round is still open or the authority is down. `status` shows which hand-over is pending.
Refusing whenever the clock allows a later naming would also refuse every withdrawal during an outage. `a_withdrawal_that_comes_too_late_is_refused_though_its_authority_missed_the_naming` is expected to fail.

## Test

`a_withdrawal_that_comes_too_late_is_refused_though_its_document_is_older`.
