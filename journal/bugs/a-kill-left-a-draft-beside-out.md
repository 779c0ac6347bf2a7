# A kill left a draft beside `--out`

Found by the model that made the earlier fixes of `--out`, from reading the code.

## How it showed

Each kill during a write left a hidden copy of the list, which nothing removed.

## Cause

A draft has a random name, and only its writer knew it.

## Fix

Each writer [removes all other drafts](a-paused-client-set-out-back.md). Their names now end in `.draft`, since the folder is the user's and a name such as `.list.20270106` must not be taken for one.

## Test

`what_a_kill_left_beside_the_file_is_removed_and_nothing_else`.

## Cost

Drafts that release 0.3 left are not removed.
