# A thief was one of the six peers that a lost disk needs

**Found by** a model that fixed [the same fault in pings](a-revoked-key-among-those-who-never-heard.md), and looked for its siblings. Every authority knows that a key is revoked. One loses its disk, and so lets that key
dial in. Three that never stamped an upload, two liars and the thief answer its catch-up. It then votes without the upload, whose receipt is broken.

**Cause.** All peers were asked with one nonce, so the liars could pass it on to a thief who never got the question.

**Fix.** Each peer's question has a nonce of its own. No message changed.

**Test.** `a_thief_is_not_one_of_the_six_peers_that_a_lost_disk_needs`. The search's seeds from 5,000,000 have such thieves, among authorities that missed the revocation.

**Cost.** None. A thief who also answers at its victim's address is still a third liar to an authority without a document.

The first draw of those seeds found nothing in 30 even with the rule for pings taken out, since its thieves seldom met the authorities that were cut off. Now 25 of 30 make two documents without that rule, and none of 200 with it.
