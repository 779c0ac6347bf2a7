# A liar in the first seat hid the proof against itself

Found by a model that tested the operator's commands on real processes.

## How it showed

It served a peer's status without the proofs, and `status` showed none. When it also named a replaced hand-over, `audit proof` found nothing and exited with 0.

## Cause

Proofs came from one account, and [the first answer discredited the rest](one-answer-discredited-eight.md). `audit proof` passed over failed answers in silence.

## Fix

`status` fetches and checks any proof that an authority lists against somebody whom the shown account doesn't accuse. `audit proof` names the sitting authorities that didn't answer.

## Test

`a_proof_is_shown_though_only_one_holds_it_and_the_accused_names_a_replaced_handover` in `crates/lanternway/tests/commands/accounts.rs`.
