# A hand-over undid final documents

Found by a model that reviewed the agreement, with a search many periods deep.

## How it showed

No disk was lost. A newcomer caught up from two liars and three that had been cut off for five documents, and they built on the old parent.

## Cause

The leaver's memory goes with it, so a newcomer is a lost disk.

## Fix

A newcomer is [lost](three-lost-disks-undid-final-documents.md), and may count its leaver among the six. It keeps its link to the leaver until it has caught up, and shows it the new committee's documents. So is an authority that gets a seat back, which used not to catch up at all if it had kept running.

## Test

`a_handover_undoes_no_final_document_though_the_leaver_is_cut_off`, and `a_late_newcomer_keeps_its_leaver_in_reach_and_counts_it`.
