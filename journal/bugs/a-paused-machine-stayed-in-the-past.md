# A paused machine stayed in the past

Found by a model that tested the core on real processes.

## How it showed

A virtual machine was paused for two periods, while three peers restarted. It resumed with the right time of day, and went on living two periods back. With three others down, nothing was published.

## Cause

Its monotonic clock had stood still, so every peer seemed to have moved. Those that had restarted also had a new setting, and so counted as set by a bad time server. Nothing cleared that mark.

## Fix

A peer now [tells how long its clock has run](late-starters-confirmed-a-bad-step.md). If that is longer than we have counted since it had another setting, our own clock stood still, and the peer is a witness.
An authority also follows its system clock when a document of that clock's round arrives, since a quorum then goes by that time already.

That left a peer whose restart fell in the last seconds of the pause, since every start counted as a setting of the clock. But a machine's time since its boot runs on through a restart.
So the journal now keeps the system clock less that time, with the setting, and a start that finds the same difference tells the same setting. This costs one write to the journal at a start.

Clearing the marks when an unrestarted peer seems to move too was rejected. Two liars can play that peer, and one honest restart under a bad server would then be the third witness.

## Test

`one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_restarted`, `after_a_pause_it_follows_its_system_clock_though_its_peers_restarted_meanwhile` and
`a_step_that_no_peer_can_confirm_is_followed_once_a_document_of_the_new_time_comes`.

The first of these used to play the pause by stepping all six system clocks. That is a bad time server, and is now `five_that_start_under_a_bad_time_server_do_not_take_the_sixth_with_them`.
The pause now stops one monotonic clock.

## What is left

A peer that *reboots*, and is back only in the last seconds of the pause or later, has nothing that ran through it. If fewer than three other peers are up, and too few to publish, the paused
authority needs a restart. It raises an alert. `one_of_the_last_six_goes_on_after_a_pause_at_whose_end_its_peers_all_rebooted` is expected to fail.

No rule can end that wait and still keep a running authority from a bad time server. Take two runs in which three are down.

1. The machine of authority A is paused for a day. The other five reboot as it resumes, on the true time.
2. Nothing is paused. A bad server steps all six clocks by a day, and the other five reboot under it.

In both, A's system clock gains a day on its monotonic clock, and five peers with empty journals tell the new time. The disks can be made alike too, by having the five go down at the same instant.
So A does the same in both. If it follows in the first run, it completes a quorum for tomorrow's period in the second. There, two of the five may be liars, so three reboots would be enough.
That document would outrank every true one, whereas waiting costs only time. Following five peers unless three others disagree was considered, and fails on these same two runs.

## Peers that ran through the pause and then rebooted

That proof doesn't cover peers that were up during the pause, and the wait was the same. Their clocks had run through it, and only the reboot erased that.

While a peer is silent, each authority now stores the agreed time, eight times a period. With its answer to a ping from one that is behind that, it sends the note (`Reached`, peer version 8). A peer counts as a witness of a step if its note was ahead of the paused machine's time, which shows a true pause, and the new time is less than a period past the note.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Peers tell the last round that they entered, which is on disk already | It needs no write, but shows nothing of a pause within one period, and would allow a step of two |
| Follow only as far as the note | The machine would stay behind by its peers' reboot for good |
| Follow to the system clock, if that is within a period of the note | Built. It is the tolerance that a restart has already |

**Tests.** `one_of_the_last_six_follows_peers_that_ran_through_its_pause_and_then_rebooted` was expected to fail. It now also has a pause of a third of a period, and peers that stay off for half of one. `a_pause_lets_no_bad_time_server_take_it_a_period_ahead` guards the bound.

**Cost.** Up to eight small writes a period while a peer is down. After a true pause, a bad time server that also steps three rebooting peers can bring rounds forward by less than a period. Peers that stay off for longer than the pause, or than a period, still prove nothing.

A tester, a model, then found that peers which restart during the pause wrote no note, since they hear only four others and so agree on no time. Such a run now adds its own running time to the last note, which is true whatever the system clock says. The test is `it_also_follows_peers_that_restarted_early_in_its_pause`. It helps only if the last note was recent, as it is while any peer is down. A second model found that a peer which a run had never heard didn't count as silent, so the note went stale after a restart. It counts now (`it_follows_such_peers_though_their_last_runs_never_heard_the_three_that_are_down`).
