# Two without their documents waited for each other

A tester, a model, found this on real processes.

Seven authorities ran, and two returned without `documents/`. Each gave up fetching its document 250 ms after six peers were linked, and stored that it was lost. The other was one of those six, so each had five peers that remembered, and no list followed.

A link doesn't show whether its peer is lost, or is about to be. The start now gives up only once six peers are linked and the fetch has come no nearer to the document for 30 s. A walk that starts anew doesn't count as nearer, so liars can't prolong it for ever.

I considered counting only peers whose protocol runs, but one of those may be lost too. Letting the catch-up bring the document would remove the fetch, but it would run on five peers' word with no document to tell it which keys are revoked. Neither was built.

The test is `reproductions/scripts/two_without_documents.py`, which failed before the fix. If no server has the document any more, the start takes 30 s longer, and the authority is then lost as before.
Two such among seven still wait for each other, as a second tester showed after 174 lists away.

## An attempt on that

I had the fetch store the server's newest document when the walk back breaks off. In one run of the tester's case, both were then healthy after a second.
It wasn't kept. By reading, any server could break the walk off, and so have a later document stored without the protocol's checks: of a hand-over against its own pledge, and of a vote of its seat that it has forgotten.
That would risk a wrong list to save a wait that `go-on` ends. It also does nothing while no server answers, which is the case that `two_without_documents.py --seconds 45` plays.
