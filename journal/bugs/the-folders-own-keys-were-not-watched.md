# The keys in a relay's own folder weren't watched

A model that tested the agent saw it once.

The manual says that a new onion key is uploaded, and that the agent exits when its identity key is replaced. Both held only for files that an option named. A new `onion.key` in the
folder was never listed, and the relay stayed `Running` with the old one. Both kinds of file now have the same watch, so a relay whose `onion.key` is deleted loses `Running` until its agent starts again.

The test is `the_folders_own_keys_are_watched_too`.
