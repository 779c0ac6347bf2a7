# Three revoked keys made up five confirmations

**Found by** the search over periods, and listed as a known issue of release 0.6. A model that attacked the limits gave the fix.

**How it showed.** An authority was cut off while three keys were revoked. With two liars, their thieves sent it five confirmations of a withdrawn hand-over, and it confirmed that too.

**Cause.** It followed any five confirmations of a hand-over that its list didn't name.

**Fix.** Five peers must also have answered its pings lately, with no newer list. Thieves can dial in, but can't answer at their victims' addresses.

By itself that made a list 3 s late, in seed 19 of the search over periods. Three that had been cut off were in a round, and so put the newer list off until the deadline, and now wouldn't follow without it. So five such confirmations also make an authority take a newer list at once. Two liars can't bring that about.

**Test.** `three_revoked_keys_beside_two_liars_mislead_nobody_who_was_cut_off` was expected to fail, and passes.

**Cost.** One that has just started follows a round trip later.
