# `relay --once` lost its result when its reader was slow

Found by a model that tested the newest fixes to logging on real processes.

## How it showed

With a full pipe as its standard output, `relay --once --json` exited with 0 after a second. It printed nothing and gave no warning.

## Cause

[The queues that keep servers going](servers-stopped-when-nobody-read-their-logs.md) were started for every form of `relay`. They give up a second after the command ends.

## Fix

`--once`, `--leave` and `--retire` write directly, and so wait for their reader as other commands that end by themselves do.

If the write fails, every such command says that its work is done and that only the result is missing, so that nobody replaces a key twice. The three forms of `relay` [still exit with 0](a-retirement-failed-on-a-full-disk.md) then, and no log level hides their warning any more. The other commands still exit with 1.

## Test

`a_relay_command_that_ends_by_itself_waits_for_the_reader_of_its_result` and `a_command_whose_result_cannot_be_written_says_that_its_work_is_done_at_any_log_level`.

## Cost

Those three forms stop while nobody reads their output or their log, as in release 0.3. The warning is plain text even with `--log-format json`, as a refusal is.
