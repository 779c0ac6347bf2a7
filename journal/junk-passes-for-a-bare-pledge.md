# Junk in a pledge can pass for a record of 0.1

Found by a model that tested [the check of pledges](safe-to-reboot-without-a-key-or-pledge.md) on real processes. It is open.

## How it showed

A pledge was overwritten with junk whose first byte was 1. `/health` said "safe to reboot", and the authority then didn't start. The error named no file.

## Cause

A record of release 0.1 has no checksum, and is known only by that byte. Only the start decodes it.

## Fix

None was tried. The check would have to decode each record as the start does.

## Test

None yet.
