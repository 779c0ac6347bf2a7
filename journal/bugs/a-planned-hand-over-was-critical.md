# A hand-over that went as planned raised critical alerts

A tester, a model, left it as a lead.

## How it showed

`status` called a newcomer that waited for its seat critical, and the leaver too, from its release on.

## Cause

Whatever fails `/health` was critical.

## Fix

The newcomer's wait is a notice, and the leaver's two states are warnings. Both still fail `/health`, since neither votes. My first fix missed the time between the leaver's release and the next list, which a hand-over on real processes then showed in 9 of 90 readings.

## Tests

`neither_side_of_a_handover_that_goes_as_planned_is_in_a_critical_state`, which was seen to fail for that case.

A tester, a model, still saw the newcomer critical for about 0.3 s, while it caught up. This is open.
