# A slow start ranked a year too low

A model that tested the agent found it on real processes. Release 0.6 doesn't have it.

**How it showed.** A network had had a voiding that the relay's file lacked, as every file does once one is undone. A command whose link came up late got a receipt, and an earlier `--leave` that had been held then displaced it.

**Cause.** After a slow start the agent can't know whether such a voiding came before or since. It assumed since, so as not to outrank a later farewell, and left that lead out.

| Option | Verdict |
|---|---|
| Always add the lead | It would undo a later farewell that no list shows yet. Reasoned only |
| Read the lead at the start from a list | That list may be gone, and merge version 7 doesn't record the lead. Reasoned only |
| **Upload without the lead, and once more with it** | Chosen |

**Fix.** Any later command that has a receipt would have barred the first upload. So its receipt shows that the start can be ranked with the lead, and the agent reports only the second. Keys whose revisions are ahead already uploaded twice in this way.

Another model broke the first build in two ways. An origin repeats a receipt, which proves nothing about the time since, so the agent adds only the lead that it had been told when it signed. And a voiding in its file may have got its lead after the start, so the file no longer counts at all. That leaves one rule: a start has only the lead that was told at once, or that a receipt allows.

**Tests.** `after_a_slow_start_it_has_its_starts_rank_under_the_lead_once_a_receipt_allows_that`, `a_receipt_allows_only_the_lead_that_had_been_told_when_it_signed` and `after_a_slow_start_it_takes_no_lead_from_its_file`.

**Cost.** One more upload after each slow start, in a network that has had a voiding. It must first see in a list any later upload that another folder has made, which a model found to keep a returning relay out for one more list. [That is now mostly mended](a-slow-start-missed-a-list-after-a-voiding.md).
