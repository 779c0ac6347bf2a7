# A stalled reader of a pipe got half a list joined to the next

Found by a model that tested the client's fixes on real processes.

## How it showed

A reader opened the pipe and was held up for four periods. It read 65,536 bytes of the expired list, and then a later list that began in mid-line.

## Cause

A list that expired on its way was cut short. But a reader sees the end of a pipe only if it reads while there is no writer, and `follow` opened it again at once.

## Fix

A list that has been begun is sent whole. It was usable when the reader opened the pipe, just as with a plain file that is opened and read late. `fetch` fails if it has expired by the end, and `follow` sends the list then in use.

I rejected waiting for the reader to close. A writer can't tell that reader from one that has opened the pipe again.

## Test

`a_stalled_reader_of_a_pipe_gets_no_part_of_a_list_joined_to_another`.

## Cost

A reader that stalls with the pipe open gets the whole of a list that has expired meanwhile, and then the current one with no end of file between them, as in release 0.3.
