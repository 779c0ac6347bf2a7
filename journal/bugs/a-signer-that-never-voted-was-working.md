# An authority that signed and never voted counted as working

Found by a model that tested the operator's tools on real processes.

## How it showed

While one authority waited after a lost disk and eight voted, `status` said that the network could take three more failures.

## Cause

A round that is too young to judge was skipped, unless the authority had signed in it. One that can't vote still signs what is decided, so its count of missed rounds fell to zero after each document.

## Fix

Such a round is skipped unless the authority has both voted and signed.

## Test

`one_that_signs_and_never_votes_is_not_working_even_just_after_a_document`.
