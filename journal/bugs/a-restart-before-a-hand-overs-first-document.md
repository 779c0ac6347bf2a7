# One restart before a hand-over's first document stopped publication

**Found by** a model that tested the running system. A dead authority was handed over, three more went down, and one of the five old members that were left restarted.
Nothing was published until a sixth old member came back, though six of the new committee were connected.

**Cause.** A round opens on five peers' clocks, and only the old committee's were asked for. Also, confirmations and releases were kept only in memory, so
five that all restarted could never have shown six releases again.

**Fix.** An authority also asks the members of the newest committee that it has confirmed. The six confirmations and the six releases are stored beside
the pledge, as `consents-EPOCH.pledge`. That is written only when a quorum is new, so a liar can't cause writes.

**Tests.** `a_restart_before_a_handovers_first_document_does_not_stop_the_last_six`, `five_reboots_before_a_handovers_first_document_do_not_stop_the_last_six`, and
`the_six_confirmations_and_the_six_releases_outlast_its_disk`.

**Cost.** About two more synced writes of 4 kB for each hand-over.

**What is left.** The case as it was first played passed with this fix alone. A newcomer has since been made to catch up from six peers, or from five and its leaver, so that no upload is lost with the
leaver's memory. With a dead leaver and three more down it therefore waits for a sixth, with or without a restart. The tests give it one that nobody else can reach.
