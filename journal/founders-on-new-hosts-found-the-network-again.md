# Founders on new hosts can found the network again

Found by a model that tested the fixes to copied folders on real processes. It is open.

## How it showed

Six founders published the first document, and gave a receipt. Three stopped, three came back on new hosts with their keys as they were first made, and the three late founders started. No fallback had fetched the list. These six published a document with no parent and without the upload. It was listed two periods later, once its holders were back.

## Cause

[The seventh holder](founders-on-new-hosts-lost-a-receipt.md) is needed only until the stamper has a document. But a founder stays blind until it has seen one itself.

## Why no rule was built

The six see just what they would if the other three had never started, so they can't wait and still found a network. The receipt could need a seventh holder until seven seats have been seen with a document. But six founders would then give no receipt for as long as the other three stay away, and a receipt is promised while three are down. That rule was weighed, and not built.

## What operators can do

Run a fallback from the start, or back up the key folders again after the first document. The tester's script passes with either.

## Test

`three_founders_on_new_hosts_beside_three_that_never_started_break_no_receipt` is expected to fail.

A model that read this entry found no listed promise of a receipt while three are down. So the rule with a seventh holder is possible, and leaving it out puts availability before data. It is the fix to try next.
