# Catching up can miss the deadline

Found by a model that tested the cluster under load, on real processes, and by one that reviewed the project's records.

## How it showed

At 8,000 relays on 10 Mbit/s, a wiped authority took 18.5 s to catch up, and a newcomer 10 to 14.5 s from the cut. As one of the last six, each made the list late. So does one that was cut off while liars filled their shares.

## Cause

A vote needs every upload that no final document lists, and a newcomer could ask only once it was seated. In the simulator, with liars' full shares and six peers, a wiped authority needs 39 s, and one peer sends it up to 11.9 MB of certificates. Why a wiped authority took in three times its peers' bytes is not settled. By reading, eight peers' windows of 256 uploads overlap, and the fetcher then asks each peer for all of its window at once.

## Fix

Only the newcomer's case is fixed. Once its hand-over is confirmed it fetches what the old committee holds, between rounds and at each ping. None of those answers counts, since the old committee is still stamping. In the simulator, with three down and every relay uploading, the list was served 17.0 s after the cut, and is now on time. That was not measured on real processes. I first marked the early question by its lack of a number, but a newcomer that began under release 0.3 has none either, and would have counted early answers. So it is a message of its own.

For the other two, windows could skip what another peer has been asked for. That changes what a liar can stall, and was not tried.

## Test

`a_newcomer_among_the_last_six_costs_no_deadline` and `a_confirmed_newcomer_fetches_ahead_and_counts_none_of_those_answers` pass. `one_that_was_cut_off_until_shortly_before_the_cut_costs_no_deadline` and `one_that_lost_its_disk_shortly_before_the_cut_costs_no_deadline` are expected to fail.
