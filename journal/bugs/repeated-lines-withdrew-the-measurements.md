# A bandwidth file with every relay twice withdrew the measurements

Found by a model that tested the agent, the client and the scanner's files.

## How it showed

A scanner's second run was appended to its first. The authority then took relays at their own word.

## Cause

The first of two lines counted as a good line, though both were then dropped.

## Fix

A file with bad lines and no measurement left is refused, so the last good one stays.

## Test

`a_bandwidth_file_that_has_every_relay_twice_is_refused`.
