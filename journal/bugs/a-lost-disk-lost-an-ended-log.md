# A lost disk lost a log that had ended

The manual of release 0.5 said that a lost `data_dir` costs only the uptime history and past votes, and elsewhere that an ended log isn't recovered. The first sentence was [then weakened](contradictions-in-the-manual.md). A tester, a model, pointed that out.

## Cause

Leaves from peers were checked only against the newest list, which says nothing of a log that an order back to merge version 4 has ended.

## Fix

The key folder has the last head that the authority signed of each log. At a start it asks its peers for each ended log whose head its leaves don't reach, and takes the first answer that leads to that head. The present log doesn't wait for this.

That recovers all that it has signed since the last voiding. With a key folder from a backup, it gets what it had signed by then.

## Tests

`test_a_log_that_has_ended_outlasts_a_lost_data_folder` failed first, on real processes. `an_ended_log_is_recovered_by_its_last_checkpoint_from_the_one_peer_whose_leaves_are_true` has a lying peer.
