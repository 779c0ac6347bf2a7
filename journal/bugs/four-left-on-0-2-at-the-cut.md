# Four authorities that leave release 0.2 just after a cut cost that period

Overtaken: [upgrades go one way](upgrades-go-one-way.md).

A model that tested the operators' runbook read this in the code, and another played it on real processes. It is open.

## How it shows

Five authorities upgrade between two rounds. Four still run 0.2 at the cut, vote, and upgrade half a second later. All nine are then connected,
and the period gets no list. The next one is on time and has the upload that was due, and nobody is accused. Coming from release 0.3, the same steps cost nothing.

## Cause

Each of the four finds its vote in its journal and repeats it, as it must. No later release reads a vote of 0.2, so five votes count.

## Why it stays

A second vote would be a proof of lying beside the first, which any peer on 0.2 may hold. The only other cure is to read and merge the votes of 0.2 again,
and release 0.3 dropped that merge. Neither was tried. The steps of the upgrade have six authorities back before the round opens.

## Test

`reproductions/scripts/left_on_0_2_at_the_cut.py`, which is expected to fail.

The alert of that round ended in "missing: " with no name, since nobody had failed to take a step. It now leaves that part out, and
`a_round_in_which_nobody_is_missing_gives_no_empty_list_of_names` tests it.
