# A round that was only opened outlasted its voiding

**Found by** the search in `tests/periods`, once it could void periods.

**How it showed.** Clocks ran far ahead while some authorities caught up. After the voiding and a restart on the true time, those said that the round was void, and nothing was published until they rebooted.

**Cause.** A start forgets all rounds if any was in a void period. It looked at the rounds that were entered, voted in, signed or sat out. But the journal also keeps a round that was only opened, and the open round never goes back.

**Fix.** That round's period counts too.

**Test.** `a_void_round_that_was_only_opened_holds_nobody_up`, which failed before.
