# A note of a loss outlives any time under release 0.3

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

Found by a model that tested upgrades on real processes. It is open.

## How it showed

A newcomer started this release once, and then took its seat and voted under 0.3. In another run, a founder with a new disk did the same. At the upgrade each was still catching up. With three others down or left on 0.3, six honest authorities made no list until a seventh had upgraded.

## Cause

This release notes in the data folder that it is new or lost, and release 0.3 never clears that note.

## Why it stays

The note could be dropped if `entered` shows a vote since. But release 0.3 has no notion of a loss. It votes without waiting for six peers that have kept their data, so its votes don't show that it has got back what its seat had stamped.

Take a host that stamps an upload and loses its disk. This release notes that, and 0.3 then votes in a round that gets no document. Today the upgrade makes that host wait for six peers, one of which has the upload. Without the note it would count among six that have kept their data, beside two liars and three that never saw the upload. The note also stands for a backup that was found to be a copy, and by then the file's other signs are gone. A newcomer lacks its leaver's stamps in the same way.

An upgrade with no note has that risk too, since nothing shows what 0.3 has lost. But here the loss is known, and time gives way to data. Later documents with its vote don't settle it either: 0.3 may have made them without the upload, which a peer that was down still holds. These are arguments, and no such fix was built or run.

The wait ends when a seventh authority runs this release.

## Test

`a_note_of_a_loss_from_before_its_votes_under_release_0_3_delays_no_upgrade` is expected to fail. It plays the lost disk, and not the newcomer.
