# `--out` waited for another program's lock on its folder

Found by a model that tested the client's fixes on real processes.

## How it showed

`flock DIR lanternway fetch --out DIR/list --annex` took 9.1 s, where release 0.3 took none.

## Cause

Clients took turns by locking the user's folder, which other programs lock too.

## Fix

They lock a file of their own, `.FILE.lock`, which is removed at the end of the turn.

## Test

`another_programs_lock_on_the_folder_is_not_waited_for`. `a_client_looks_at_the_file_only_when_another_has_finished_with_it` now holds the new lock, and asserts the same.

## Cost

A program that watches the folder sees that file come and go.
