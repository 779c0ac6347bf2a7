# The map displaced the start of a whole list

A model that tested the unchanged programs found it. With key proofs, `fetch` began a mirror's snapshot from byte 0 at each run.

**Cause.** A client of whole lists is first sent the map, and the start of that overwrote the file `partial`.

**Fix.** Such a client doesn't keep the start of a map while it has that of a list.

**Test.** `the_map_that_comes_first_does_not_displace_the_start_of_a_whole_list`
