# After a proof of lying, `status` was never content again

A model that tested the operator's tools left this as a lead, and another showed it.

## How it showed

The liar had lost its seat, and the alert had become a notice. The health page said that nothing needed attention, and `status` never did.

## Cause

The page left notices out of that verdict, and the command counted them.

## Fix

The command leaves them out too.

The critical alert rightly lasts for as long as the accused identity has its seat. If time or a revocation ended it, a liar could clear its own record, and since only eight proofs are kept against each, its later lies would raise nothing.

## Test

`a_proof_needs_attention_until_its_signer_has_lost_the_seat`.
