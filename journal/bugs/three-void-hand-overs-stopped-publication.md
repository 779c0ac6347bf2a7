# A certificate from three void hand-overs on stopped publication

Found by a model that tested the fixes to voiding on real processes.

## How it showed

Three hand-overs took place among periods that were then voided, and a relay uploaded after the last. Five authorities named that upload, the other four refused its certificate, and no document followed.

## Cause

The reserve gave the certificate back unchecked, and so did the stamped records. Nothing expires without a document.

## Fix

At a start, an authority forgets a certificate from void periods that the committees of its true documents can't prove. It takes none from a peer either.
My first attempt checked against all the committees that it knew, and the test still failed: those who had confirmed the void hand-overs still know them for a while, and their peers and auditors don't.

## Cost

That upload was lost until its relay uploaded again. It no longer is, since such a certificate now [carries its hand-overs](five-acceptances-beside-void-periods.md), and only one that no known committee accepted is forgotten.
Each start checks the signatures of the certificates that are dated in or beside void periods. I didn't measure that.

## Test

`a_certificate_that_is_three_void_handovers_on_stops_no_publication`.
