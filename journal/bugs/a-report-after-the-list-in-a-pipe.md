# `fetch --out /dev/stdout` added its report to a list in a pipe

Found by a model that tested the client's fixes on real processes.

## How it showed

`verify` refused what came through the pipe, though `fetch` had succeeded.

## Cause

The report was moved to the log only if standard output was a plain file.

## Fix

It is moved unless standard output is a device, such as a terminal.

## Test

`a_list_sent_to_standard_output_in_a_pipe_is_all_that_is_there`.

## Cost

With `--json`, no object follows the list in that pipe.
