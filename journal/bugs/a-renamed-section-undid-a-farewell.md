# A renamed section undid a farewell

**Found by** a model that tested the agent's rules on farewells.

**How it showed.** A relay of a running host had left. Its section was then given another name with the same `dir`, and the relay was listed again.

**Cause.** The host kept each relay's start under its section's name. By the same mistake, two sections that swapped their folders started both relays, and so did a folder that moved along with its section's name.

**Fix.** A start belongs to the relay's key, and lasts until the file has been without that relay. The host can't read keys itself, since a folder may hang. So each new agent is handed the starts of all relays that were in the file before the edit, and picks its own.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Keep starts by folder | It misses a moved folder, and a second path to the same one |
| Keep one start for each key, for the life of the process | Only a restart of the whole host could bring one relay back |
| Forget a key some seconds after its last agent ended | A slow disk would decide whether a farewell holds |
| Hand the starts on at each edit | Chosen |

**Test.** `a_farewell_lasts_until_the_file_has_been_without_its_relay`, on real processes.

**A gap in the fix.** A model that tested it mended a rename in a second edit, since the new name was refused or `dir` was forgotten. The section in between never had the relay's key, so the start was dropped. A new section now keeps the starts of the relays that lost their sections in the same edit, and hands them to its own successor. The same test covers both slips. At first it kept them for ever, and another model showed that a relay which came back much later then stayed out, though it had never left. They now lapse once the section has served another relay for 24 periods, which is the soonest that the list drops a relay (`a_section_stands_for_the_one_before_until_it_has_long_served_another_relay`).

**What is left.** To remove the old section in one edit, and add the new one seconds later, is a start, as the manual says.
