# A slow link was shown to every witness

The rule below [was undone](three-slow-authorities-ended-the-search.md), so this bug is open, and its test is expected to fail.

**Found by** the lab's throttled phones. A first download that needed over 45 s asked every witness, in case its update was a long lie.

Fallbacks may all lie alike, but one of three authorities is honest. So once three witnesses agree and the client's own link is full, it asks authorities before any more fallbacks, and stops when three of those describe the same update. With 30 fallbacks and 32 to 80 kbit/s, 11 to 15 servers now see it in virtual time. The test is `three_authorities_end_the_search_on_a_link_that_needs_minutes`.

The bound of twelve behind trickling caches [has its own entry](trickles-showed-a-new-client-to-sixteen.md).
