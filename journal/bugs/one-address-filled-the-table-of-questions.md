# One address filled the table of waiting questions

Overtaken by [a line as fast as the scarcer resource](../speed/a-line-as-fast-as-the-scarcer-resource.md).

Found by a model that reviewed the public port.

## How it showed

After 12,000 copies of a question whose delta wasn't built yet, every other range's datagrams were refused for 14 s.

## Cause

Only the scheduler divides by range, and a part that waits for a build isn't in the scheduler yet.

## Fix

Each wide range may have a thirty-second of the table waiting for builds.

## Test

`questions_that_wait_for_a_build_leave_room_for_another_range`.
