# A second `--leave` succeeded and was ignored

Found by a model that tested the last fixes on real processes.

## How it showed

Within one period a relay left from a second folder, came back, and left from that folder again. The command exited with 0, and the next document showed the relay as active.

## Cause

[The fix for leaving twice](leaving-twice-was-refused-for-good.md) sent the very same bytes again. Authorities give those a receipt again, though a higher revision has overtaken them.

## Fix

That half of the fix is undone, since a wrong answer is worse than a refusal. A second `--leave` for a relay that has lost `Running` could therefore fail until a document showed the first, which [a later fix](leaving-after-a-failed-return.md) ended.

## Test

`a_farewell_that_is_not_listed_yet_is_said_anew`.
