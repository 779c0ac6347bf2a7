# A check of the simulator ignored the origin's clock

**Found by** a model, with `thin-links --first 410007`.

**How it showed.** An upload came 10.97 s before a cut, on links that had been thin, and got no receipt. Its origin's clock was a second fast.

**Cause.** On such links [no batch starts from 10 s before a cut](../design/the-protocols-rules.md#full-links), and an origin can go only by its own clock. The check went by the true time.

**Fix.** The check counts the lead of that origin's clock. The authority is unchanged.

**Test.** `an_origin_leaves_thin_links_to_the_round_by_its_own_clock` plays that seed.
