# A liar's vote made differences dear, and got their sender blamed

**Found by** a model that tested the differences of peer version 8, as a lead about unsorted votes. The cost turned up while that was traced. No release had either fault, apart from the last row.

**Cause.** An authority made a difference from any two votes that it held, also ones that it had refused.

| The liar's vote | Before | Now |
|---|---|---|
| Names 700,000 uploads that don't exist. The liar then asks for eight votes, which it may do twice a second | 2.3 s of the protocol's core for each request | 35 ms |
| Has its uploads out of order, or spells a number with a byte too many | The difference gave another vote, and its honest sender was blamed | Only the whole vote is sent |
| Is bad in any way, and reaches an authority through an honest one | That one was blamed | The voter is |

The times are processor time in a test's build, with seven other votes of 8,000 uploads. The attack was not played on sockets.

**Fix.** A difference is made and read only between votes whose uploads are all held, so certificates bound its work. It is tried before it is sent. Asking only that both votes be good would not have done: a good vote may name 250,000 uploads, and an odd spelling is good.

**Cost.** One more sort for each difference. A fetched vote goes only whole while its holder still lacks an upload of the asker's own vote.

**Tests.** `no_difference_is_made_or_read_against_a_vote_whose_uploads_it_lacks`, `a_vote_that_is_unsorted_or_oddly_spelled_is_passed_on_only_whole` and `a_bad_vote_that_a_peer_passes_on_is_blamed_on_its_voter`.
