# An authority that crashed on a full disk did not start

Found by a model that tested the operator's commands on real processes.

## How it showed

Of four authorities that were killed on full disks, up to three exited at their next start.

## Cause

The database writes to a file as it opens it, and the start wrote its label.

## Fix

The file is read from a copy in memory, and the label waits for the first write that succeeds. The authority starts, says that its disk refuses writes, and goes on by itself once there is room.

## Test

`it_starts_on_a_disk_that_takes_no_writes_and_stores_once_it_does`.
