# Two leavers of void hand-overs wait for each other

Found by a model that tested the fixes to undone hand-overs.

## How it showed

Void documents had handed two seats over. After the voiding, three others were down, and six members and both newcomers were up. Nothing was published.

## Cause

A leaver [counts as down](a-void-newcomers-stamp-is-lost.md) until it has made up for its newcomer's stamps. It counts that newcomer as a peer, but takes the other leaver for lost.

## Fix

As the finder planned, a lost member counts another seat once both its leaver and its newcomer have answered. Each must have its own stamps, know of the voiding, and know of no third holder.
Peers now show every void newcomer's number, and the pair counts only if all who count have shown it. Release 0.5 doesn't, and could hide that the newcomer's host was replaced.

The cost is one more number in an answer for each void newcomer. A liar that leaves the number out can prolong the wait, as it could by silence.

## Tests

`two_void_leavers_and_their_newcomers_publish_while_three_others_are_down` was expected to fail. `two_void_leavers_list_what_either_newcomer_has_stamped` and the test after it guard the receipts.
