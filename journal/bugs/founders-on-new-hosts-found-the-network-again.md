# Founders on new hosts founded the network again, without an upload that had a receipt

Found by a model that tested the fixes to copied folders on real processes.

## How it showed

Six founders published the first document, and gave a receipt. Three stopped, three came back on new hosts with their keys as they were first made, and the three late founders started. No fallback had fetched the list. These six published a document with no parent and without the upload. It was listed two periods later, once its holders were back.

## Cause

[The seventh holder](founders-on-new-hosts-lost-a-receipt.md) was needed only until the stamper had a document. But a founder stays blind until it has seen one itself.

## Fix

The six see just what they would if the other three had never started, so they can't wait and still found a network. The receipt gives way: it needs a seventh holder until its stampers know that seven seats have had a document (`founding.rs`). Any six voters then include four of those seats, so three may lie or lose their hosts.

| A seat counts if | Which serves |
|---|---|
| It says so: at its first document, once that is on disk, and in each answer to a ping | A new network |
| A document with a parent has its vote. The first start after an upgrade reads the archive for one | An upgrade while three are down |
| Its listed key began after the first document, and it has revoked none | The same, if they have been down for longer than the archive reaches |

Three peers' word that they know of seven will do too, since a newcomer may never meet a seventh. The count is stored with a period for each seat, and a seat whose period is voided is forgotten.

The rule was first left out, in the belief that a receipt is promised while three are down. No listed promise says so.

Counting the newest document's `key` lines would need no record. But a seat gets such a line by voting for the first document, which it may never receive.

## Test

`three_founders_on_new_hosts_beside_three_that_never_started_break_no_receipt`, and the others in `founders.rs`.

## Cost

- Six founders give no receipt until a seventh has once had a document. They list each upload all the same, and answer 503 after 10 s with that cause, so agents keep trying.
- So do six of an earlier release after their upgrade, if none of the documents that they hold shows a seventh. That first start then reads the whole archive.
- There is one more peer message, `HasDocument`, and one more record, `founding`.

## What remains

As before the first document, a fourth lost host, or two beside two liars, can break a receipt while only seven seats have had a document. Seats are counted, so a founder that was replaced before it ever started counts as one of those faults if it is started after all.

The network can still be founded again with an empty list, and nothing but a fallback prevents that.
