# Three late starters confirmed a bad step of every clock

Found by a model that tested the core on real processes.

## How it showed

Six authorities had restarted while three were down. One time server then stepped every clock by a day, and the six didn't believe it. When the three started, the six followed, and all nine signed tomorrow's period.

## Cause

A peer was barred as a witness only if this run had seen its clock move. One that was first heard at the new time counted, though it had started under the same server.

## Fix

The `clock_setting` of a `Pong` was a random number, and is now the time at which the sender's clock was set. So a peer's answer shows for how long its clock has run.
A peer that is first heard at another time, and whose clock was set after ours, is no witness once three peers have shared our time. Until then it counts, or whoever boots first on a wrong clock after a power cut would stay on it.

The first idea was to bar only peers that are first heard after our own jump. But time servers are polled minutes apart, so the three may start before the six are stepped. Counting five such peers would let three starters and two liars through.

Two siblings were closed with it. A restarted peer's first answer could be slow enough to hide its move, and its new setting was then no news. And an authority that had started far ahead and been corrected would follow a second long step forward with no witness.

## Test

`peers_that_started_after_it_are_no_witnesses_against_a_time_that_three_have_shared`, `a_slow_first_answer_does_not_hide_that_a_peer_was_set` and `a_start_far_ahead_that_was_corrected_excuses_no_long_step_forward`.

## Cost

Four authorities that start first on one wrong clock stay on it after the correction, until the others publish or they are restarted. They raise an alert. An authority that starts after three on a bad time, and is then stepped to that time, still follows: it can't tell that from a correction.
