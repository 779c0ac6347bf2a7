# `show` mixed up the relays of two maps

**Found by** a model that tested release 0.6.

**How it showed.** One relay with only IPv6 joined. `show` named another as added, and said that three had moved.

**Cause.** It paired rows by id, and in a map that of a relay without IPv4 is only its rank.

**Fix.** A map's rows are paired by their first address. An id or a family's name that has only shifted is no change.

**Test.** `show_pairs_the_relays_of_two_maps_by_address_though_their_ranks_shift`.

**Cost.** None.
