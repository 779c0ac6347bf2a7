# A backup after an empty start passed over a silent fallback's list

Found by a model that tested the fix for [old disks](old-disks-outran-a-silent-fallback.md).

## How it showed

All nine lost their data while the fallback was down. They started empty, and waited for it. One operator then restored an old data folder, all built on its list, and a final retirement was undone.

Also, authorities that waited for a fallback served clients their old list, though the manual said that they don't.

## Cause

The wait for fallbacks applied only to a lost authority that had a document. Empty ones settled, and were kept from voting only by having none. The restored one counted them as eight that had kept their memory.

Those that waited opened their port to everybody, since a fallback that has just started needs an authority's word before it gives its own.

## Fix

A lost authority without a document stays lost until the fallbacks have answered, as one with an old document does. Meanwhile it tells other servers that it has nothing newer, and answers clients with 503.

## Test

`a_backup_that_is_restored_after_all_started_empty_waits_for_a_silent_fallback`, and `a_closed_gate_stops_clients_but_not_uploads_or_followers`.

## Cost

Clients get no list from those authorities during the wait. A cache that follows them may serve their old list while it is usable, as in any outage.
