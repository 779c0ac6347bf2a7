# A paused machine stayed in the past

Found by a model that tested the core on real processes.

## How it showed

A virtual machine was paused for two periods, while three peers restarted. It resumed with the right time of day, and went on living two periods back. With three others down, nothing was published.

## Cause

Its monotonic clock had stood still, so every peer seemed to have moved. Those that had restarted also had a new setting, and so counted as set by a bad time server. Nothing cleared that mark.

## Fix

A peer now [tells how long its clock has run](late-starters-confirmed-a-bad-step.md). If that is longer than we have counted since it had another setting, our own clock stood still, and the peer is a witness.
An authority also follows its system clock when a document of that clock's round arrives, since a quorum then goes by that time already.

Clearing the marks when an unrestarted peer seems to move too was rejected. Two liars can play that peer, and one honest restart under a bad server would then be the third witness.

## Test

`after_a_pause_it_follows_its_system_clock_though_its_peers_restarted_meanwhile` and `a_step_that_no_peer_can_confirm_is_followed_once_a_document_of_the_new_time_comes`.

## What is left

A peer whose restart falls in the last seconds of the pause, or that was down for longer than it has since run, looks just like one that restarted under a bad server. If fewer than three other peers are up, and too few to publish, the paused authority needs a restart. It raises an alert.
