# A former relay's family was empty

**Found by** a model that tested release 0.6.

**How it showed.** `family=ID` gave nobody once that relay had been dropped.

**Cause.** The relay was looked for only in the newest list.

**Fix.** It is looked for among the former relays too, for the table of relays as well.

**Test.** `each_filter_finds_its_relays_among_the_listed_and_the_former_in_pages`.

**Cost.** None.
