# An outage that flapped was voted as the relays'

Found by a model that tested the authorities on real processes.

All probes were dropped for three and a half periods, but for 0.6 s in the middle. Up to 15 of 48 relays then lost `Running`, and after it `Stable` and `Guard`.
The moment of contact [excused the failures so far](an-authority-voted-its-own-outage.md). In the second silence those relays counted as failing already, and such are never excused.

An excused failure now starts afresh. That alone would let eight relays that died in an outage excuse each other for ever, so a silence excuses only if some relay that had answered fails in it.
A link that failed twice just while the same relays were probed was then still taken for their death, until [a witness was asked](a-link-that-bounced-after-an-outage.md).

The test is `an_outage_that_flaps_is_excused_again_and_relays_that_died_in_it_are_not`.
