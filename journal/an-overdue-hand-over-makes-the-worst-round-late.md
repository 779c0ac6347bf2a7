# An overdue hand-over makes the worst round late

Found by a model that reviewed the project's records. **It is open.**

## How it shows

Every relay uploads, the first three leaders are bad, four clocks are 1.9 s slow, and a hand-over is overdue. In the simulator the last of the six serves after 15.19 s, and the deadline is at 15 s.

## Cause

While a hand-over is overdue the old committee votes two skews late, so that releases can spread. With the slow clocks that takes 5.9 s, and the bound on a round has 0.5 s to spare at its worst.
A shorter wait would let the two committees divide, which loses the whole period. No fix was tried.

## Test

`three_bad_leaders_and_slow_clocks_cost_no_deadline_while_a_hand_over_is_overdue`, which is expected to fail.
