# One liar kept out any new relay that asked it first

A model that reviewed uploads found it.

The liar passed the descriptor on behind 768 silent ones, again and again. Its probe timed out in the liar's queue, and honest origins' uploads had joined that probe.

Each origin now has a probe of its own. An answer serves all that wait, and a failure ends only the oldest probe's wait. Outcomes need not name their origin for that, since all probes have the same time.

The tests are `a_probe_that_fails_for_one_origin_ends_no_other_origins_wait`, and `borrowed_probes` on sockets. A relay that uploads to several authorities at once may be probed once for each.
