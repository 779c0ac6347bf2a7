# A newcomer that restarts at its first cut sits that round out

Found by a model that tested the fixes to hand-overs.

## How it showed

Three others were down. The newcomer was restarted just as its first round opened, with its journal. It sat the round out, and the period had no list. Three seconds earlier, at a period of a minute, the restart cost nothing. Release 0.3 doesn't have this.

## Cause

Peers can expose another host's run only by a number that six of them have stored. So a journal is believed only under a number that its host has caught up with. A newcomer hasn't caught up until its first round, and so any restart before that counts as a reboot.

## Fix

Open, and not yet attempted. The plan is for a newcomer to keep its number and its journal through a restart if the journal itself records that number, and to treat a higher number as a running host does. That touches promise 1, so it goes into the model of hosts first.

## Test

`a_newcomer_that_restarts_at_its_first_cut_costs_no_period` is expected to fail, and has a control.
