# `wire_bytes` left out the signatures

Found by a model that tested agents and running clients.

## How it showed

`fetch --json` gave 110 to 195 bytes for some deltas, which is less than their signatures.

## Cause

A padded delta has its signatures in the sealed answer, and only what followed that was counted.

## Fix

The driver adds the bytes of each sealed answer that describes an update. They stay out of the events, by which a download judges a server's speed.

## Test

`the_bytes_that_fetch_reports_include_the_signatures_of_a_sealed_delta`. Its first form passed without the fix, since a delta over one period goes whole.

## Cost

The figure is higher than that of release 0.3 for the same download, also in the herd's reports.
