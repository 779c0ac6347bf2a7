# Junk in a pledge can pass for a record of 0.1

Found by a model that tested [the check of pledges](safe-to-reboot-without-a-key-or-pledge.md) on real processes.

## How it showed

A pledge was overwritten with junk whose first byte was 1. `/health` said "safe to reboot", and the authority then didn't start. The error named no file.

## Cause

A record of release 0.1 has no checksum, and was known only by that byte. Only the protocol decoded it, at the start.

## Fix

A file without a checksum counts only if it is named `pledge-` and decodes whole as a hand-over and a period, which is all that 0.1 kept there. The start and the running check share that one function, and its error names the file. The first start gives such a pledge its checksums, since [nobody goes back](upgrades-go-one-way.md).

| Other option | Why not |
|---|---|
| Refuse every bare file once the folder is upgraded | An operator who mends a pledge from a backup of 0.1 would be refused |
| Refuse it only in the running check | The start would then give the junk a good checksum |

Both were only reasoned. A flipped bit in a bare pledge that still decodes can't be noticed.

## Test

`junk_that_begins_like_a_bare_pledge_fails_the_check_as_it_does_the_start` fails with the old rule put back. The old test of bare pledges had used the bytes 1, 7, 9 as its pledge, which is this very junk. It now uses one that release 0.1 wrote.
