# The directory that stops release 0.4 was tried only once

A tester, a model, saw it. If the key folder took no writes at the upgrade, the directory was missing until the next start. Release 0.4 could then get far enough to make the next start count as a lost disk.

## Fix

Each write of the marker that succeeds now makes the directory if it is missing. The marker was retried already.

## Test

`a_fence_that_could_not_be_made_at_the_start_is_made_with_the_next_marker` failed first. It removes the directory, in place of a failed write.
