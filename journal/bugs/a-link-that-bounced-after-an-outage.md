# A link that bounced once more after an outage cost relays `Running`

Found by a model that tested the authorities on real processes.

Probes were lost for 31 s, passed for 0.6 s, and were lost for half a sweep more. Up to 17 of 48 healthy relays lost `Running`, and then `Stable` and `Guard`.

[A second silence was excused](a-flapping-outage-was-voted-as-the-relays.md) only if a relay that had answered failed in it. One that is shorter than a sweep meets no such relay, so it looked like the death of the others.

A relay whose last failure was excused now gets a second try, as one that had passed does. Beside that try the authority asks a witness, which is the last relay that answered.
If the witness fails too, the silence is the authority's own. Nothing is held against the witness. Asking the failed again when the silence ends was considered and not built, since a third drop would defeat it.

The cost is up to two more probes for each relay that fails again after an outage. A witness is asked one question at a time. A drop in which fewer than eight relays fail twice is still held against them, as before.

The test is `a_drop_that_meets_only_relays_that_were_excused_is_told_from_their_death`.
