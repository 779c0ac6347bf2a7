# A clone of the whole disk kept its original's number

Found by the model that fixed [copied hosts](a-copied-host-took-no-number.md), as what that fix left.

## How it showed

A host started on a clone of the whole disk, made since the last vote. The original went on, so both acted for one seat.

## Cause

A clone takes itself for a reboot, and a reboot kept its number.

## Fix

A number also counts its host's boots. The count ranks below the time and the draw, so an old host can't climb above the one that replaced it. Each start without a journal raises it, and peers store it before they answer. The original then gives way as to any other host, and peers refuse its connections.

Two hosts may boot from one state of a disk. The later one ranks *lower*, so it finds a higher number and is lost. That also exposes a snapshot from before a reboot, which is how a stopped machine is usually rolled back.

A new number at each start [had been turned down](three-standbys-signed-a-second-document.md), since five and five peers share no honest one. That still holds: two liars can hide a boot from three that never heard of it. But any one honest peer that has heard is enough.

## Test

`a_host_that_starts_on_a_clone_of_the_disk_takes_the_seat`, `a_clone_that_has_booted_keeps_the_lane_from_its_original` and the first four of `boots.rs`.

The tests of `rival_chains.rs` played a snapshot by empty folders, which are now exposed. They put back the records of a true snapshot, and assert what they did.

## Cost

Each peer syncs once more when an authority reboots. The model of hosts has no boots.

## What remains

The clone isn't lost, so it is [a snapshot](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why) like any other. One that boots more often than its original before it reaches a peer outranks it.
