# A range of an empty body underflowed

Found by a model that reviewed the public port.

## How it showed

`Range: bytes=-1` on the empty annex of a document of format 1 panicked a debug build.

## Cause

A suffix longer than the body selects the whole body, and an empty range has no last byte.

## Fix

Ranges of an empty body are ignored.

## Test

`the_last_byte_of_an_empty_body_is_not_a_range`.
