# Health checks passed wrong clocks

A model that tested the unchanged programs as real processes found it.

## How it showed

An authority that booted a third of a period slow voted in no round, and `/health` gave 200. One whose clock had jumped called a reboot safe, and after it missed every round. A cache that booted five periods slow served an expired list, and showed no problem.

## Cause

Each knew of the fault, and its health check didn't ask.

## Fix

An authority that is more than the skew behind its peers gives 503, and reports that it can't vote. No reboot is safe while a jump isn't believed. A cache that has verified a list of its future shows a problem, counts itself as behind, and gives 503 if its own list would then have expired.

A cache can't tell its slow clock from a list that was signed far too early, so that case fails its health too, until the period is voided. It goes on serving.

## Tests

`a_clock_that_is_too_slow_for_its_vote_to_count_fails_health`, `no_reboot_is_safe_on_a_system_clock_that_has_jumped` and `a_cache_whose_clock_is_far_behind_the_signed_lists_is_not_healthy`.
