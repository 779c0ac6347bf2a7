# A late stop left uploads outside a voiding

**Found by** the model that fixed [the manual's steps for a rival chain](a-rival-chains-stall-lost-an-upload.md), as what that left.

**How it showed.** In virtual time, operators stopped six periods after the last void one. An upload from that time had its receipt, and was lost after one lost disk beside two liars.

**Cause.** Its batch counts void documents in its height, and nothing in its period shows that. `network void` checks the span when it runs, and nothing checked when the operators really stopped.

**Fix.** An authority refuses to start with a new voiding of its newest list if it has stamped such a batch, and names the period. At least four honest ones have stamped whatever has a receipt, so the others make no list. Operators then void a longer span, as they do when a list builds on a void one.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Take any certificate in catching up, however high | It would outlast the entry that keeps a dropped relay out |
| Let the list date every batch up to its own resumption | It changes the merge, and each reader's test of whether a list is void |
| Refuse if a round was entered after the span | It also stops those that have nothing to lose |
| Refuse on a stamp | Chosen |

**Tests.** `a_voiding_of_the_newest_list_is_refused_if_an_upload_was_stamped_too_long_after_it`, and `an_upload_from_a_stall_outlasts_a_lost_disk_only_if_the_stall_is_voided_too` for what holders really store. I first added it to `the_runbook_ends_a_rival_chain`, but that test's two sides give no receipts.

**Cost.** One that ran on with the old file while the others already published by the new one may be refused too. It then starts with an empty data folder.
