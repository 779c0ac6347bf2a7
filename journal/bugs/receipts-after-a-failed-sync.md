# Receipts were given on a file that a failed sync had spoiled

Found by a model that reviewed the code of uploads and durability.

## How it showed

A preloaded library played Linux's rule that the pages of a failed sync stay readable and are never written. After a few failures and a power cut the whole file was unreadable.

## Cause

The retry opened the same file, and built on pages that were only in memory. A restart would have done the same. The data folder also wasn't synced after a damaged table was replaced, or after `documents/` was made.

## Fix

A table's file is changed only by the run that made it, and until that run's first failure. Otherwise a new one is written from memory, and renamed over the old once it is durable. The folder is synced after that, and after the archive is opened.

## Test

`no_run_builds_on_the_file_of_another`, and a script with that library.

## Cost

Each start writes the records once, and a full disk must get room for a copy before the authority goes on.

The trial set the file aside as damaged. Until the new one was written, a crash would then have lost it all.
