# `status` kept the merge versions of one that had gone back

Partly overtaken: [upgrades go one way](upgrades-go-one-way.md), and the notice about a silent authority is gone.

**Found by** a model that tested real processes. One operator went back to release 0.3, and `status` still showed that authority with versions 3 and 4. It didn't name it as
holding up the move, nor as lacking version 4 after an ordered one.

**Cause.** A seat's last offer was kept for ever, and the alert about the version in use skipped peers without one. Votes of release 0.3 are never seen.

**Fix.** An offer counts for two periods. In a network whose last move was up, a notice names those that have no link, miss rounds and have no offer. An authority on 0.3 can't be
told from one that is down, so the notice names both, and claims only that no recent vote offers the version.

**Test.** `one_that_goes_back_to_an_earlier_release_is_named_before_and_after_the_move`.
