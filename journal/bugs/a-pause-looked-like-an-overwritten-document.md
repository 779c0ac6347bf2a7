# A pause looked like an overwritten document

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fixes on real processes.

## How it showed

An authority was paused for 6 s between making a document's file and writing it. Its next plain restart counted as a lost disk, and with three others down no list came.

## Cause

A document that was written over 5 s after its birth is [a sign of a restore](a-backup-of-0-3-passes-for-a-reboot.md#fix), and that sign had been extended to every start.

## Fix

The archive sets a new document's time of modification back to that of its making, before the file gets its name. The sign itself is unchanged, so no restore passes that didn't before.

## Test

`a_pause_before_a_document_is_written_does_not_show_in_its_time`.

## What remains

Such a pause in the last run of release 0.3 makes the upgrade a loss, since its file is like one that a plain `cp` overwrote. No test shows that.
