# A client over 660 ms away was seen by all four guards

Found by a model that reviewed the client.

## How it showed

Nothing failed, and every refresh asked all four.

## Cause

Only the third and fourth questions had the long wait that allows for a long path.

## Fix

The second has it too. A question's time also grows with a round trip that is measured after it was asked, and a source that has connected no longer counts as silent.

## Test

`a_far_client_is_seen_by_two_guards_at_most_once_it_has_been_answered`. `the_last_guard_is_asked_after_two_seconds_when_the_others_are_silent` replaces the test that pinned the old wait.

## Cost

When the first two guards are silent, the others are asked after 1.98 s, where it was 0.66 s.
