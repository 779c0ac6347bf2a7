# A reset at the exit passed for the end

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** The destination reset its connection halfway through a reply. The example router printed that half, and exited with 0.

**Cause.** [The earlier fix](a-broken-circuit-passed-for-the-end.md) sent the marker of a clean end whenever a session's writer went away, and a relay that fails drops its writer too.

**Fix.** Only a writer that was shut down sends the marker.

**Test.** `only_a_stream_that_was_shut_down_has_ended`, which failed first.
