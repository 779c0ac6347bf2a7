# A restart hid who may lack a revocation

Found by a model that tested the operator's tools by the manual.

## How it showed

One authority was away when a key was revoked, and `status` named it. The other eight restarted in turn, and the alert was gone, though it was still away.

## Cause

The alert counted the rounds that a peer had missed since the reporter's own start.

## Fix

It goes by the documents: since which height a seat has neither voted nor signed. At a start the authority reads its archive back for as long as any seat is missing, and for at most 72 documents.

## Test

`whoever_may_lack_a_revocation_is_still_named_after_a_restart`.

My first idea was to name any peer that hadn't been seen since the start. That would have named one that had the revocation, which an existing test forbids.
