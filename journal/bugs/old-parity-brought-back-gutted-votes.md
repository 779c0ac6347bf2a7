# Old parity brought back gutted votes

**Found by** a model that read the code. A test of the store showed it, and it was not run on real processes.

**How it showed.** An archive had replaced [gutted votes](gutted-votes-were-kept-and-passed.md) by whole ones, and their file was later damaged. The gutted ones could then come back, and stay.

**Cause.** Parity files are never removed, so two groups named that file, each with its own content. Whichever was read first restored it, and a file that is there was never replaced. Nothing checked the votes again until the next start.

| Option | Verdict |
|---|---|
| Remove the old group | A backup by `rsync` keeps it, and it is the only parity of its other members until the new group is written |
| Restore the longer content | A liar can pad what it has gutted |
| Check whatever parity restores, and let other parity replace what fails (chosen) | It needs no order among the groups |

Only the last was built. The whole votes are back within about a period. An audit of the folder changes nothing, so it may meet the gutted ones meanwhile, and then fails.

**Test.** `the_parity_of_rejected_votes_does_not_shut_out_that_of_the_true_ones` covers the store, and not the running archive's call.
