# Three slow authorities ended the search

**Found by** a model that tested [the rule for slow links](a-slow-link-was-shown-to-every-witness.md), which had made this bug. With the caches down and no datagrams, a fast client's first three authorities sent 16 to 32 kbit/s each. It stayed with them for 14 to 69 s or more, beside six fast ones. Release 0.6 took 3 to 5 s.

**Cause.** Three authorities ended the search for any slow update. An honest one shows that the update's length is true, and not that nobody is faster.

**What failed.** I first let them end it only while the client's own link counts as full. In virtual time that took four such downloads from between 45 and 89 s to under 6 s. On sockets 24 of 48 downloads still took 14 to 70 s or more, where those of release 0.6 and all 16 of the code before the rule took under 6 s. Presumably slow sources on real streams can pass for a full link, which the simulated ones didn't.

**Fix.** The rule is undone, since two liars and one full link could hold a client by it. On sockets 24 of 24 downloads now take 2.9 to 5.3 s.

**Test.** `three_slow_authorities_do_not_end_the_search_on_a_fast_link`. It wouldn't notice the failed fix, so a new attempt must be tried on sockets.

**Cost.** A link that needs over 45 s is again shown to every witness, as in release 0.6.
