# `status` and `audit proof` failed once the founders had gone

Found by a model that tested the operators' runbook on real processes, and by a model that tested the whole cluster under load.

## How it showed

After nine hand-overs both said that no authority gave its status, though a fallback ran.

## Cause

They learned of hand-overs only from the founders' statuses.

## Fix

If fewer than a quorum answer, they take the committee from the fallbacks' newest document. That costs a snapshot's download during an outage, and three seconds if a fallback is silent.

## Test

`a_fallback_tells_whom_to_ask_once_the_founders_have_gone` in `crates/lanternway/tests/commands/accounts.rs`.
