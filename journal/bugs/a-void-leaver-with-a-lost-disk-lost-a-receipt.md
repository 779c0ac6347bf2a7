# After four void hand-overs, one lost disk lost an upload that had a receipt

The model that [fixed four void hand-overs](four-void-hand-overs-lost-a-receipt.md) named this as a limit. Another showed it with a test in virtual time.

## How it showed

Four void newcomers and two liars stamped a retirement. One leaver lost its disk at the voiding. The next document lacked the retirement, though all four newcomers still had it.

## Cause

Only a leaver with its own stamps knew that all eight peers are not everybody. The one without a disk went on with all eight, and the other three then counted it as their sixth.

## Wrong guess

The limit was likened to the loss of all holders. But no holder was lost here.

## Fix

After four void hand-overs, all eight do only for a leaver that has also heard its newcomer. Any other lost authority needs six that have kept their data, so it waits for such a leaver.

## Cost

Until a document records another hand-over, four disks that are lost at once need `go-on`. Nothing else tells a lost authority that the newcomers' uploads have been listed since.

## Test

`nor_do_they_if_a_leaver_has_lost_its_disk_too`, which failed with "a document lacks the upload".
