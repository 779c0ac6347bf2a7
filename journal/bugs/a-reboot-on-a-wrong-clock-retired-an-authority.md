# A reboot on a wrong clock retired an authority until that date

Found by a model that reviewed the round.

## How it showed

Two authorities rebooted a day ahead, and two liars echoed that time and answered first. Tomorrow's period was stored as entered, and setting the clock right didn't help.

## Cause

The first round after a reboot is stored for good, and was drawn from the median of the first five answers. Three of those can be wrong.

## Fix

No first round is fixed until five peers are near the time that it rests on, as they must be to open a round. Waiting is always safe.

## Test

`it_votes_again_once_the_clock_that_it_rebooted_on_is_set_right`.
