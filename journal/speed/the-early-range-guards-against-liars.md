# The early range guards against liars

A cold client without datagrams asks its first source for one range while its connections to the hinted caches open. That saves no time in an honest herd, so [it was removed](a-refusal-tells-the-line.md).

I then ran the download before and after in virtual time, against each pair of 21 bad conducts, with one honest fallback of four. The longest cold start on streams had gone from 18 s to 181 s.
All its other servers promised 10 or 60 s, and sent nothing. The client spent its budget on moving ranges among them, and never reached the honest one. It took 95 s if it didn't [keep its places](slow-lines-start-first.md), so keeping them can lengthen a wait for liars.

The rule is back, with a test. It costs such a client 1.6 requests. Keeping part of the budget for new sources would be the deeper cure, and wasn't tried.
