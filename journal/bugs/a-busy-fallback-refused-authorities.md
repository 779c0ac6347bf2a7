# A busy fallback refused authorities that held no document

Found by a model that tested caches on real processes.

## How it showed

With 200 clients queued for the snapshot at the only fallback, authorities with empty disks got 503 or timed out, and restarted the list.

## Cause

Only a delta went into the followers' class, so a whole snapshot for an authority queued behind clients for up to 60 s. The asker gave up after 30 s, and took that for an answer.

## Fix

A snapshot for an authority or a fallback is in the followers' class. The asker waits as long as a server may queue a reply, and [only a 204 is an answer](a-silent-fallback-is-not-an-empty-one.md).

## Test

`an_authority_passes_the_clients_that_queue_for_a_snapshot`. Its first form waited for the server to shed a client, which never happened, since all 200 were admitted before any was queued. It now waits for the backlog.
