# Two liars could break a receipt that a void newcomer stamped

A model that tested the fixes to voiding suggested it, and a test in virtual time showed it.

## How it showed

Void documents seated a newcomer, and it was one of a receipt's four honest stampers. After the voiding the leaver had the seat again. With two liars and the three that hadn't stamped, it made a document that lacked the upload.

## Cause

A newcomer takes over its leaver's stamps, but nothing made a leaver take over the newcomer's when a voiding gave the seat back.

## Fix

A leaver whose hand-over is undone is lost, and takes everything from six peers (`uploads/undone.rs`).

It may have been down throughout, and know nothing. But six members released the seat before the newcomer could stamp, and an honest one of them is among any five of its peers.
So every answer to a catch-up names the undone hand-overs, with their approvals. Nobody counts a leaver's answer until that names the leaver's own, since it would otherwise be a false sixth for one that has lost its disk.
With several hand-overs the argument repeats: a quorum without the first leaver is part of the second committee, and so meets those who released the second hand-over.

## Why six connected authorities can't always publish

Four authorities have pledged, one of them the leaver. They reach two more, which say that they know of nothing further. Three others are silent.
Those three may be down, or they may have released the seat and stamped an upload with the newcomer and the two, who lie. The four can't tell, so either the list waits or a receipt can break. It waits.

`publication_resumes_though_four_pledged_on_the_true_time_and_restart_after_the_date` demanded a list from just those six. It now demands that they wait, and that six without the leaver publish, though four of them have pledged.

## What I decided against

| Rule | Why not |
|---|---|
| No receipts until the committee is final | No committee ever is. Nobody knows that its clock is wrong, and `--rival-chain` can void the past |
| Everyone needs six peers after any voiding | It stops every voiding with three down, and two ignorant leavers still make up the number |
| Only a leaver that saw its seat taken is lost | A seat is most often handed over because its holder is down |

## Cost

After a voiding, the leaver of each hand-over that was confirmed and that no true document records counts as down until six peers have answered it. That takes 10 s while they are up.
A liar can bring that about once for each voiding, with a hand-over that operators approved and withdrew.

If four or more seats changed hands among the void documents, all four honest stampers may be newcomers, whom nobody asks. That was [fixed later](four-void-hand-overs-lost-a-receipt.md), and so was [the wait beside a newcomer that is up](a-true-hand-over-passed-for-undone.md).

## Tests

In `voided_uploads/handovers.rs`: `two_liars_break_no_receipt_that_a_void_newcomer_stamped`, the two that follow it, `nor_do_they_break_one_that_three_void_newcomers_stamped` and `a_leaver_makes_up_for_a_void_handover_only_once`.
