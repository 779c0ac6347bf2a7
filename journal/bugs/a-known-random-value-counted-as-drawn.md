# A random value that was already known counted as drawn

**Found by** a model that tested release 0.6. Another, by reading, found that Rust's `random()` gave an undrawn value in silence.

**How it showed.** A list passed over another, repeated its value, and was called drawn.

**Cause.** Every round on one parent opens the same pot, and [the merge can't avoid that](two-flaws-of-the-random-value-stay.md). Readers asked only whether the pot was opened.

**Fix.** A value is drawn only if its parent is of the period before, and its list isn't the first to record a voiding. The signed header shows both, so no format changes. Rust's `random()` refuses any other.

**Test.** `a_value_that_an_earlier_round_may_have_opened_does_not_count_as_drawn`.

**Cost.** One list without responsible relays after each gap, unless the app opts in. A void list on the same parent is seen only if the very next true list records the voiding.
