# Old disks passed over the list of a silent fallback

Found by a model that reviewed the fix for [empty disks](a-silent-fallback-is-not-an-empty-one.md).

## How it showed

All nine came back on old data folders while the only fallback was down. They caught up from each other, and built on their old list. The newer ones, with their retirements and revocations, were passed over.

## Cause

Only an authority with no document at all waited for the fallbacks.

## Fix

A lost authority that hears all eight peers, of which fewer than six have kept their memory, stays lost until every fallback has answered. It needn't wait if it has the open round's document, once others publish, or after `go-on`. With six that remember, one of them voted on the last final document.

It answers other servers meanwhile, and [no longer clients](a-backup-after-an-empty-start-outran-a-fallback.md). A fallback that has just started says that it has nothing newer only once an authority has said so, and the two would wait for each other.

## Test

`authorities_that_all_come_back_old_build_on_the_list_of_a_fallback_that_was_silent` and the two after it, and `an_authority_with_an_old_list_is_told_of_nothing_newer_only_once_every_fallback_has_answered`.

## Cost

With four or more lost at once, one dead fallback stops the list until operators act. Authorities that all go back to [snapshots](a-restored-backup-passed-for-a-reboot.md) notice nothing, and wait for nobody.
