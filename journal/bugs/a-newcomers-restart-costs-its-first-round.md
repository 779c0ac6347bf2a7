# A newcomer that restarted at its first cut sat that round out

Found by a model that tested the fixes to hand-overs.

## How it showed

Three others were down. The newcomer was restarted just as its first round opened, with its journal. It sat the round out, and the period had no list. Three seconds earlier, at a period of a minute, the restart cost nothing. Release 0.3 doesn't have this.

## Cause

Peers can expose another host's run only by a number that six of them have stored. So a journal is believed only under a number that its host has caught up with. A newcomer hasn't caught up until its first round, and so any restart before that counts as a reboot.

## Fix

| Option, by reasoning | Verdict |
|---|---|
| Believe any journal that records the host's own number | The first plan, and unsafe. If that number has reached few peers, a standby with a lower one can vote while the host is stopped, and nobody need show it |
| The same only for a data folder's first number, since peers show any earlier one | It rests on each peer's record of the first number, which a peer that loses its disk may not get back |
| Give the number to six members while fetching ahead | Chosen. It is the rule that the model of hosts checks, only applied sooner. The model has no leaver, so counting that one among the six is reasoned |

No message is new. `Tenure` carries the number, and each answer already shows the numbers that its sender has stored.

That alone made two other cases worse. A newcomer that was wiped or moved before its seat now had an earlier number, so it counted as lost, and could not count its leaver.
So peers don't take an early number for the seat's first, and a journal with no promise in it doesn't make the data old. A peer of release 0.4 still takes it for the first, which costs only time.

A newcomer that was away until its cut has had no chance to register. It is late for that round anyway.

## Test

`a_newcomer_that_restarts_at_its_first_cut_costs_no_period` failed before. `one_that_is_moved_or_wiped_before_it_has_its_seat_still_counts_its_leaver` fails without either of the two exceptions.
`a_newcomer_believes_its_journal_after_a_restart_unless_another_host_has_had_its_seat` guards promise 1.
