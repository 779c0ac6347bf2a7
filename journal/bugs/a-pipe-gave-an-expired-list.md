# A pipe at `--out` gave an expired list

Found by a model that tested the client and its libraries on real processes.

## How it showed

A reader that stayed away for seven periods got the list from before. Meanwhile `follow` fetched nothing and ignored SIGTERM.

## Cause

The age was checked before a blocking `open` on the only thread.

## Fix

The pipe is opened and written without blocking. The list is chosen once there is a reader. At first it was also cut short if it expired on the way, which [joined half a list to the next](half-a-list-joined-to-the-next.md). Bytes that a reader leaves in a pipe that it has opened can't be taken back.

## Test

`a_late_reader_of_a_pipe_gets_the_list_then_in_use_and_a_signal_ends_the_wait`.
