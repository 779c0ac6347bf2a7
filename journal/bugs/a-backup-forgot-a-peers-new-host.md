# A backup forgot a peer's new host

**Found by** a model, by reading. Another played it in virtual time.

**How it showed.** An authority answers two lost peers in one round. Its data folder goes back to a backup from between the two, and it doesn't notice. It has then forgotten the second peer's number, by which it would expose that peer's former host.

**Cause.** The marker counted only the first loss that it heard of in a round.

**Fix.** It counts each new number of a lost peer.

**Cost.** One more write of the marker for each recovery of a peer. The number that a peer takes at a plain reboot is still counted only by the next promise. It serves only to expose a snapshot of that peer's whole disk.

**Test.** `a_backup_that_lacks_only_the_number_of_a_peers_new_host_is_noticed` failed before.
