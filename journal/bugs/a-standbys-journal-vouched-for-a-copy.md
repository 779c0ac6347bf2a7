# A standby's journal vouched for folders that were copied there later

Overtaken by [one test for restores](one-test-for-restores.md).

Found by a model that tested the fixes on real processes.

## How it showed

Three standbys had been started once, and later got `cp -a` copies of both folders. An upload got a receipt, the first hosts died, and the standbys served at once. The next document lacked the upload.

## Cause

A copied marker was excused by any marker in the journal. [Counting boots](a-clone-kept-its-originals-number.md) made that worse, since every start now left one there.

## Fix

Beside a copied or missing marker, the journal and the data folder must name the same last run. Otherwise the folder is stored as a copy, and the host is lost.

## Test

`a_standbys_journal_does_not_vouch_for_folders_that_were_copied_there_since`.

## Cost

A host without a good marker was also lost if its last start ended between writing those two names. [That was mended](an-upgrade-on-a-full-disk-counted-as-a-loss.md).
