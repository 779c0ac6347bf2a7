# A saved chain had no votes

The help of `audit chain --save` promised `PERIOD.evidence`, and none was written. Saving was a side effect of checking, and that audit checks no votes.

Rewording the help would have left a folder from which no merge can be repeated, two days later. So with `--save` it now fetches each document's votes, checks them as an archive does, and says for how many it found them.
Missing or bad votes don't fail the audit, since authorities keep 48 periods of votes and 168 of documents.

The test is `a_saved_chain_has_the_votes_that_its_lists_name`.
