# A lost authority held new lists back

**Found by** the outside check of the promises, which a model wrote. With eight connected, an authority that had come back with an old or damaged disk served lists up to 0.76 s late.

**Cause.** In a rerun the logs showed it holding the list 0.2 to 0.3 s after the cut. Its port stayed shut until it had its stamps back, which took 10 s or the ninth authority. No download needs those.

**Fix.** It serves once it holds a list whose round opened after its start, by its own clock and its peers' median. No earlier run can have served a newer one. Votes, receipts and testimonies still wait.

**Tests.** `a_lost_authority_serves_new_documents_while_it_waits_for_its_stamps` and `a_lost_authority_may_serve_only_once_it_has_a_document_from_after_its_start`. **Cost.** None.

## The 3.3 s that were no bug

In the same check, lost authorities seemed to take about 3.3 s to catch up. But the check keeps their sixth peer away until 0.1 s after the deadline, which is 3.1 s after the cut at a period of 12 s.
Two reruns on overloaded cores had 55 recoveries. From the last link to come up, or the last peer to catch up, their medians were 0.14 s and 0.08 s. The longest, 2.3 s, came after all nine had restarted, while a fallback was silent.

None of them ended by the 10 s that a lost authority waits with six or seven peers. Peers now hold their stamps back after a loss, which may make that wait needless. I left it, since a mistake there breaks a receipt.
