# Catching up can miss the deadline

Found by a model that tested the cluster under load, on real processes, and by one that reviewed the project's records.

## How it showed

At 8,000 relays on 10 Mbit/s, a wiped authority took 18.5 s to catch up, and a newcomer 10 to 14.5 s from the cut. As one of the last six, each made the list late. So does one that was cut off while liars filled their shares.

## Cause

A vote needs every upload that no final document lists, and a newcomer may ask only once it is seated. In the simulator, with liars' full shares and six peers, a wiped authority needs 39 s, and one peer sends it up to 11.9 MB of certificates. Why a wiped authority took in three times its peers' bytes is not settled. By reading, eight peers' windows of 256 uploads overlap, and the fetcher then asks each peer for all of its window at once.

## Fix

It is not fixed. A newcomer could fetch ahead while it waits for its seat, and windows could skip what another peer has been asked for. Both change what a liar can stall, and neither was tried.

## Test

`one_that_was_cut_off_until_shortly_before_the_cut_costs_no_deadline`, `one_that_lost_its_disk_shortly_before_the_cut_costs_no_deadline` and `a_newcomer_among_the_last_six_costs_no_deadline` are expected to fail.
