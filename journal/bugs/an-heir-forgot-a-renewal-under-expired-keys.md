# An heir forgot a renewal under expired keys

**Found by** the model that had [acceptances handed on](lost-disks-forgot-acceptances.md).

**How it showed.** In virtual time, a late upload is renewed on its holders' words, since its accepting keys have expired. An acceptor loses its disk, and then accepts its twin.

**Cause.** Peers can hand on only the old certificate, which liars with those keys could make too. The heir ignored it, lest they bar any relay.

**Fix.** The heir keeps it as unproven, and hands it on. It refuses its twins and lower revisions as "not ready". It notes no date, and names no revision, since a relay that believed a false one could run out of them.

**Cost.** Liars with six old keys can keep one recovered authority from accepting a relay's changes, for 16 documents at most. Unproven ones count towards the 1 MiB that it hands on.

**Test.** `an_heir_refuses_the_twin_of_a_renewal_whose_accepting_keys_have_expired` and `a_revision_under_expired_keys_only_delays_its_relay_and_is_never_named_to_it`. Both failed before.
