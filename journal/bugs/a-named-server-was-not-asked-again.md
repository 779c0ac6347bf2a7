# A named server was not asked again, and without a key sent all in one reply

**Found by** the trial `streams`, which a model wrote. Its check excused these failures.

**How it showed.** `fetch --from` failed after a sleep or an outage, and never passed a link that cuts connections unless the server's key was known.

**Cause.** A lone server without a key was asked for the whole snapshot, to save a round trip. And a download ends once each source has failed, which for one source is at once.

**Fix.** Such a server is asked for an outline and blocks, as any other is. A refresh goes back to the user's servers up to three times, if they had begun to send. A plain delta has no blocks, so once one has broken off the client asks for the snapshot.

**Tests.** `a_named_server_without_a_key_is_asked_again_for_what_a_dead_link_kept_back`, `a_long_delta_from_a_server_without_a_key_makes_way_for_blocks_if_connections_are_cut`, and the trial without its excuse.

**Cost.** One more round trip for a first download from such a server. One that answers and then stalls holds a `fetch` up to four times as long. A delta from it that breaks off costs a snapshot.
