# An authority on a slow link never caught up

A model that tested the unchanged programs found it. At 0.3 Mbit/s, beside 7 uploads a second, an authority that had been down for 30 s was still catching up minutes later.
It threw away the certificates that origins sent meanwhile, and after each list had to fetch them all.

It now keeps up to 2 MiB of each origin's in memory. A copy stands in for a peer's answer to a first request, so the rules on what is recovered are the same. The authority caught up after 57 s, in one run.
It costs a second check of each such certificate. A wiped authority on full cores wasn't measured again.
The test is `what_an_origin_sent_while_it_caught_up_is_recovered_once_named_and_not_fetched`.
