# A first choice stayed after the app had dropped it

**Found by** a tester, a model, as a lead.

**How it showed.** The cache of `first_choice` was stored as the first directory guard, with no end. A later client without the option would so go on asking it while it was listed. Each such cache took one of the eight places, and a drawn guard that was chosen lost its date.

**Cause.** Only the mark that it was imposed was left out of the file.

**Fix.** It isn't stored, and stands beside a drawn guard of the same address. One that an earlier release stored is known by its date, and dropped. The format is unchanged.

**What remains.** One whose date an earlier release has since cut looks like a drawn guard, and leaves at that date.

**Tests.** `a_first_choice_ends_with_its_client_and_costs_no_drawn_guard` and `a_first_choice_that_an_earlier_release_stored_is_dropped`. Both failed first.
