# A bandwidth file whose read blocked stopped every other reload

Found by a model that tested the agent, the client and the scanner's files.

## How it showed

With the file on a mount that didn't answer, new keys and revocations were never taken up, all stayed green, and a restart hung.

## Cause

One thread read all of the operator's files, also during the start.

## Fix

The bandwidth file is read on a thread of its own, and holds up the rest for 2 s at most. A read that lasts longer raises the file's alert, and the last measurements stay.

## Test

`a_read_that_blocks_is_a_fault_until_it_ends`.

A model that tested this fix found that one slow look at an unchanged file left the alert up until the file next changed. I had stored the delay as the file's refusal. It is now worked out from whether a read is running (`a_slow_look_at_an_unchanged_file_leaves_no_fault`).
