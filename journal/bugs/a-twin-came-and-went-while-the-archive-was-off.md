# A twin came and went while the archive was off

**Found by** a model that read the journal.

**How it showed.** By reading. A server that finds that it holds the odd list of a split replaces it. An archive that was off meanwhile never got that list.

**Cause.** The server kept the twin's text for its operator, without the annex, and didn't serve it.

**Fix.** It also keeps the whole list as `split.whole`, and serves it at `/v1/split`. An archive asks each source once a period, and reads the body only when the reply names a period that is new to it.

**Tests.** `a_cache_on_a_second_chain_moves_to_the_true_one_and_keeps_the_first_twin` and `a_twin_that_its_server_has_replaced_since_is_found`.

**Cost.** One more path, one short request a period to each source, and a snapshot's memory at a server that has seen a split. Of a second chain, a server keeps only the list at which the two parted, which is the proof.
