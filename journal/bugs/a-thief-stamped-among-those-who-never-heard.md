# A thief made a receipt with three who never heard of its revocation

Found by a model that ran the search over many periods, in seed 5320011.

## How it showed

Three authorities were cut off while two keys were revoked, and that became final. Two liars and a thief who only dialled in then stamped an upload with them. The relay had a receipt, and the list of its period lacked the upload. A later list had it.

## Cause

A receipt needs four honest stamps, and this had three. [Commits](a-revoked-key-among-those-who-never-heard.md) already waited until five peers had answered from their own addresses with no newer document. Stamps didn't.

## Fix

Stamps wait for the same. The three and the liars are only five, so none of the three stamps.

## Test

`a_finally_revoked_key_makes_no_receipt_with_three_that_are_cut_off`.

## Cost

An authority that is behind stamps only once it has the newer document.

## What remains

A revoked key's stamp counts for batches dated up to three documents past its revocation, so that no earlier receipt is voided. A lying origin gains nothing by dating its batch low, and an agent now [gets a current list](a-relay-with-no-list-counts-a-revoked-stamp.md) before it counts any stamp.
A thief at its victim's address answers the pings too, as it does for commits.
