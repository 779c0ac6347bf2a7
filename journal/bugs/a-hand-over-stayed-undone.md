# A hand-over stayed undone after its voiding was taken back

A model that tested the fixes suggested it, and a test in virtual time showed the record.

## How it showed

Operators may take back a voiding of periods that were never signed. Authorities went on naming a hand-over as undone. A leaver that hadn't heard of it refused that, since none of its void periods could have undone it, so its answers to catch-ups didn't count.

## Cause

Peers' word was checked against the void periods, and an authority's own record wasn't.

## Fix

At a start the record gets the same check.

## Test

`no_handover_stays_undone_once_its_voiding_is_taken_back`.
