# A wiped authority recovered only a share of its own stamps

Found by a model that reviewed the code of uploads and durability.

## How it showed

It recovered 256 of 640 uploads from two honest holders.

## Cause

Of what fewer than three peers name, it took one share from each, since liars could otherwise make its vote too long to spread.

## Fix

A [lost](three-lost-disks-undid-final-documents.md) authority takes everything. The share stays for a plain restart, which has lost nothing. Liars can therefore lengthen the first vote after a loss, and a leader goes without that vote if six others are up.

## Test

`it_recovers_all_its_stamps_from_two_honest_holders`.
