# A first start through a router blamed the network file

**Found by** a model that tested release 0.6.

**How it showed.** A client with a router, and no list yet, said that its network file was outdated or wrong.

**Cause.** Its own refusal of an errand, for want of a guard, came back from the router as a server that wasn't reached.

**Fix.** The connection remembers that refusal, and its error says to import a list.

**Test.** `no_guard_is_drawn_from_a_shipped_list_that_has_expired`.

**Cost.** None.
