# Two leavers of void hand-overs wait for each other

Found by a model that tested the fixes to undone hand-overs.

## How it showed

Void documents had handed two seats over. After the voiding, three others were down, and six members and both newcomers were up. Nothing was published.

## Cause

A leaver [counts as down](a-void-newcomers-stamp-is-lost.md) until it has made up for its newcomer's stamps. It counts that newcomer as a peer, but takes the other leaver for lost.

## Fix

Open, and not yet attempted. The rule stays, since without it a receipt could break. The finder's plan is for a leaver to count another seat once both its leaver and its newcomer have answered.

## Test

`two_void_leavers_and_their_newcomers_publish_while_three_others_are_down` is expected to fail, and has a control.
