# A hung disk was healthy, and blamed the firewall

Found by a model that checked the promises on real processes.

## How it showed

With an `fsync` that never returned, an authority missed its round while `/health` gave 200. Its only alert said to check the firewall.

## Cause

A slow or failed write was reported once it had returned.

## Fix

The start of each write is recorded. After 5 s `/health` gives 503 and names the disk, and the peer port isn't judged while a write holds messages up.

## Test

`a_write_that_hangs_is_unhealthy_and_not_taken_for_a_closed_port`.
