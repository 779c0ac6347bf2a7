# A fallback that couldn't read its lists said that it had none

Found by a model that tested the fix for silent fallbacks, on real processes.

## How it showed

A fallback's files had been put back by root. It started, answered 204, and authorities that had lost their disks restarted the list.

## Cause

I made [an unreadable file cost only its document](one-unreadable-document-stopped-the-start.md), and missed that the 204 had just become a word that authorities act on.

## Fix

While the newest file on its disk is one that it can't read, a server answers other servers with 503.

## Test

`a_fallback_that_cannot_read_its_newest_list_does_not_say_that_it_has_none`.
