# Each restart raised a false alarm about a revocation

**Found by** a model that tested the operator's tools. A key was revoked, and later renewed from the second offline copy of the identity key. Every restart then raised the critical alert "a revocation has not taken effect".

**Cause.** At a start the list is read before the protocol says what it has learned from it. The listed key came from the list and its revocation from the protocol, so an old revocation looked like news.

**Fix.** Both come from the list's `key` line.

**Test.** `a_recorded_revocation_is_no_news_at_a_start_though_a_later_key_does_not_repeat_it`.

**Cost.** None.
