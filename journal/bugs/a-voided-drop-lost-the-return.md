# A voided drop lost the relay's return

**Found by** a tester, a model, on real processes.

**How it showed.** A relay was dropped, and got a receipt for its return as revision 1. Operators voided the lists from 14 before the drop on. The former entry came back, was dropped again, and the return was never listed.

**Cause.** Authorities took the former entry's second drop for that of the return, which they then neither posted nor renewed.

**Fix.** They keep their notes of drops in void lists. If one is from before an upload of the void periods, the first true drop of no higher rank doesn't count against that upload. It is renewed like any late one.
`audit receipt` blamed six honest stampers meanwhile. It still fails, but names nobody if a void receipt meets another entry of its revision.

**Cost.** If the upload was listed after all, as when both entries came from void lists, its relay can be listed once more than it asked for, provided that it answers a probe.

**Test.** `the_return_is_listed_once_after_the_former_entry_is_dropped_again` and `nobody_is_blamed_if_a_voiding_has_brought_back_a_former_entry_of_that_revision` failed before.

## What remains

The return is late until the former entry is dropped again. The merge keeps an entry against any revision that isn't higher, and only the relay can sign a higher one, as a running agent does.
So only a new merge version could list it on time. `a_return_whose_drop_was_voided_is_in_the_next_document` is expected to fail.

The return is still lost if four authorities never had the void list before the drop, or have lost their disks since: `a_return_is_listed_though_four_have_no_note_of_the_voided_drop`.
They hold the same true lists as if the entry had been the upload's own. Under my first version three were enough, since the holders believed their word that it was dropped.
