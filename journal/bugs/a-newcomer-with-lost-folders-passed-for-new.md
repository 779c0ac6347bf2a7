# A newcomer that had lost its folders passed for new

Suspected by a model that tested the fixes for lost disks, and then played in virtual time.

## How it showed

A newcomer caught up, and came back with an empty data folder and no marker before any peer had seen it vote. It counted its leaver as a sixth peer, skipped the 10 s, and had no stamps held back. The leaver has none of the stamps that the newcomer gave.

## Cause

Nothing in its folders tells it from a newcomer that starts late. Its peers had its earlier number, but replaced that with the new one before they answered.

## Fix

Peers also keep the first number that they heard of each seat's holder, and tell it to that holder. A newcomer notes the first number that its data folder took. If it is shown a lower one, it is lost. Its earlier host gave that number to six of nine and it now asks six, so an honest one is in both. The number counts even if its key has since expired or been revoked.

The first attempt sent the first number in place of the highest. `copied_host.py` then failed: answers to a new host may still reach the old one, which needs the highest to give way. Both are sent now, and `an_answer_shows_the_askers_highest_number_and_then_its_first` checks that.

Treating every newcomer as lost would be simpler, but would cost each hand-over 10 s and its leaver's answer.

## Test

`a_newcomer_that_has_lost_both_folders_before_its_first_vote_does_not_pass_for_new`. Its control restarts a true newcomer, which still counts its leaver.

## Cost

A newcomer that loses its data folder after it has asked its peers, but before it has caught up, is lost though it promised nothing.
