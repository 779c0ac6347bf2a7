# One slow peer lengthened every view

**Found by** a model that tested release 0.6 on real processes.

**How it showed.** One link was 0.6 s slower before the cut, and the first three leaders were cut off. The other six, on fast and idle links, served the list after 15.7 s in place of 10.6.

**Cause.** Views are longer if one link is thin and fewer than five are sound. A link passed for dead, and so unsound, after 2 s without an acknowledgement, though idle ones are pinged only every 5 s.

**Fix.** A link is dead only if a message has also waited on it for longer than a round trip explains. The tester's own fix went by the wait of messages in flight, so a peer that never connects would have passed for sound. Messages that haven't started count too.

**Test.** `a_quorum_needs_a_thin_link_only_once_the_others_have_left_something_unanswered`, since the tester's script depends on the phases of timers.

**Cost.** None was measured.
