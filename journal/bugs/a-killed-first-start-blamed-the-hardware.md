# A kill in the first start blamed the hardware

Found by a model that reviewed uploads and the disk.

## How it showed

After nine of 240 kills, all in a first start, the next start set a file aside as damaged.

## Cause

A table's file was made in place, which no longer happens. What remained was a new journal that was written before the file that counts its commits.

## Fix

The count is written first too. Of 36 kills at successive writes of a first start, three still raised the alarm before that.

## Test

`a_first_start_that_ends_before_the_journal_is_counted_leaves_nothing_damaged` in `crates/authority/src/store/tests.rs`.
