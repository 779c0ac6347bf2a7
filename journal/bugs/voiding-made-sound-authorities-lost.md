# A voiding made authorities with whole disks lost

Found by a model that tested the fixes to lost disks on real processes.

## How it showed

The last true round got votes and no document. After the voiding, five authorities said that their seats had voted since their folders were written. With one more down they never found six peers, and no list came.

## Cause

An authority whose last vote was void took its newest document for the last round that it knew of. A peer with a right clock then showed it its own vote of the round after.

## Fix

It keeps the last 32 runs of periods in which it voted, and goes back to the last period that isn't void.
Taking the present round would have been simpler. But a snapshot from among the void periods, restored later, would then not be exposed by the votes since the voiding.

## Cost

The `memory` record grows by up to 32 pairs of periods. With more gaps than that among its void votes, or if it cast the true vote under 0.3, an authority can still take itself for lost.

## Test

`a_vote_in_a_true_round_without_a_document_is_no_news_after_a_voiding`.
