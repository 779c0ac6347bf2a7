# The model lacked vouches

Found by a model that reviewed the project's records.

## How it showed

An authority may prepare on four vouches, and no model had that rule.

## Cause

The model of the agreement lets any value be prepared. That covers a prepare on vouches for "one document", but says nothing of which document it can be.

## Fix

A second model follows one proposal: a true merge, one that counts a revoked key's vote, or an invention. Only the first gets six prepares, and two honest authorities then hold it, also after crashes.

## Test

`lab/model/tests/quick.rs`. It is safe at nine seats over two views, in 156,061 states. Each of five broken rules fails it. Three views at nine seats didn't finish in 400 s.
