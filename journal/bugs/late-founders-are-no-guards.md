# Founders that come after most others aren't guards at once (open)

Overtaken by [uptime counts from the founding's end](uptime-counts-from-the-foundings-end.md).

A model that tested on real processes found it.

Six relays came before genesis, and two each for the second and third documents. The late four had neither `Stable` nor `Guard` in the twelve documents watched, though the manual said that founders can be guards at once.

Founding only waives the age. `Stable` still needs the median's mean run, or 168 periods, and a relay that came later stays behind the median for that long. `Guard` also needs it to be known for 192 periods,
or not to be among the newest eighth. All authorities abstain on a relay that falls short only in those ways, and a new entry has neither flag to keep.

No fix was tried. One would have to credit a founder with periods in which nobody watched it. A judge's history doesn't tell a late founder from one that this authority alone began to watch late,
and that is a change in who may be a guard, with little gain: this happens only while other founders meet those figures. The manual now states the rule.

`a_founder_that_comes_a_document_after_most_is_a_guard` is an expected failure.
