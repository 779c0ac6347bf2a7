# A saved audit couldn't be repeated

Found by a model that tested the operator's tools on real processes.

## How it showed

`audit merge --period 2 --save` passed, and `--saved` failed on the same folder. A saved audit of a receipt lacked the receipt.

## Cause

The folder also has the document that was newest, and `--saved` chose that one. The receipt and its descriptor were never saved.

## Fix

`--saved` chooses the newest period that has evidence. `--save` keeps the receipt and the descriptor.

## Test

The two tests whose names start with `a_saved_folder_repeats` in `crates/lanternway/tests/commands/audit.rs`.
