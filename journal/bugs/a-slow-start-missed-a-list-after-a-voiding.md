# A slow start missed a list after a voiding

A model that tested [an earlier fix](a-slow-start-ranked-a-year-too-low.md) found it on real processes. Release 0.6 doesn't have it.

**How it showed.** A network had had a voiding. A relay was withdrawn from another folder, and its agent started before the next list, with a link that came up late. It was refused until that list, and came back one list later.

**Cause.** After a slow start the agent couldn't know which voidings had come before, so it signed with no lead, a year below the farewell.

| Option | Verdict |
|---|---|
| Believe refusals that name a revision from before the start | Nobody signs those. A forged one would lift the agent over a later farewell with a lower lead. Reasoned only |
| Count the voidings of any list that was cut before the start | The lead can come with the list that first names a voiding, and that may be made long after its cut. A farewell in between would be undone. Reasoned only |
| **The same, unless that list is the first to name one** | Chosen |

**Fix.** A list that was cut before the start shows what came before it. The agent already dated farewells by that, and now dates voidings too.

**Tests.** `a_slow_start_after_a_voiding_passes_an_earlier_farewell_at_once` and `it_takes_no_lead_from_a_list_that_may_have_come_after_its_start`.

**What is left.** The relay still loses a list if no such list remembers the voiding: in the period just after it, and for one that no list of merge version 8 has named. The finder's script starts its agent seconds after the voiding's first list, so it still fails unless it waits for one more. Time gives way there. `a_slow_start_passes_it_at_once_though_no_earlier_list_remembers_the_voiding` is expected to fail.
