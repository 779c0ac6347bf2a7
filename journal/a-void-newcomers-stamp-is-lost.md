# Two liars can break a receipt that a void newcomer stamped

A model that tested the fixes to voiding suggested it, and a test in virtual time shows it. It is open.

## How it shows

Void documents seat a newcomer, and it is one of a receipt's four honest stampers. After the voiding the leaver has the seat again. With two liars and the three that didn't stamp, it makes a document that lacks the upload.

## Cause

A newcomer takes over its leaver's stamps, but nothing makes a leaver take over the newcomer's when a voiding gives the seat back.

## What is left to try

The leaver should count as lost after the voiding, and ask six peers. It must first store that it saw its seat taken, since a confirmation alone is too little:
`publication_resumes_though_four_pledged_on_the_true_time_and_restart_after_the_date` needs such a leaver to vote with five peers. A leaver that was down throughout would have to hear it from them. I had no time to try this.

## Test

`two_liars_break_no_receipt_that_a_void_newcomer_stamped` is expected to fail.
