# A slow link was shown to every witness

The rule below [was undone](three-slow-authorities-ended-the-search.md), so this bug is open, and its test is expected to fail.

**Found by** the lab's throttled phones. A first download that needed over 45 s asked every witness, in case its update was a long lie.

Fallbacks may all lie alike, but one of three authorities is honest. So once three witnesses agree and the client's own link is full, it asks authorities before any more fallbacks, and stops when three of those describe the same update. With 30 fallbacks and 32 to 80 kbit/s, 11 to 15 servers now see it in virtual time. The test is `three_authorities_end_the_search_on_a_link_that_needs_minutes`.

**What remains.** If all caches trickle at 2 kB/s, 13 servers see a new client. Its first sources then need over 45 s, and they look just like liars that trickle, from which the next witness saves it. In the trial `streams`, on real processes, 16 saw one: eight fallbacks and eight hinted caches.

**The bound of twelve behind trickles** is still exceeded. Counting every witness that was asked and hasn't failed against the hints' places changed nothing: at nine rates from 200 to 10,000 bytes a second, with and without datagrams, 9 to 16 servers saw the client either way, in virtual time. In the one case that was read, the extra witness was asked after the hints had taken their places.
