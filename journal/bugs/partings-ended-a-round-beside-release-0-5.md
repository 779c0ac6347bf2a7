# Partings ended a round beside release 0.5

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** Four members ran 0.5, and a partition stalled a hand-over's first round. The five others parted, and the period had no list, though all were connected for its last 33 s. Release 0.5 alone published late.

**Cause.** A [parting](a-divided-hand-over-missed-its-list.md) ends the member's part in the old committee, and only members that read partings start the new one on them. Five could do neither.

**Fix.** Each member sends its list of partings even when it is empty, and parts only if six that have voted in the round, released it or parted from it have sent one. I first thought of holding back while any peer is old, but a liar could pretend that. Six honest upgraded members always meet the rule. It costs two bytes with each ping during a hand-over.

**Test.** `it_parts_only_if_six_in_the_round_know_partings`, which failed before. The other tests' `divided` now hears the empty lists.

**What remains.** With fewer than six upgraded, a round that neither committee can finish still loses its period, as in 0.5. I took that off the known issues by mistake, and a tester showed it again.
