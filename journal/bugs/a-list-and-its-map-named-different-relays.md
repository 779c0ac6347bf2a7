# A list and its map named different responsible relays

**Found by** a model that tested the unchanged programs.

**How it showed.** Of two keys at one address, where the lower id had a second address, `show --responsible-for` named one from the list and the other from its map.

**Cause.** The first entry wins, and a map is in another order than a list. Clients make the map of a list that has one, and `show` didn't.

**Fix.** `show` goes by map order too, and the format says so. A first try made the map and looked its relays up in the list, which fails since a map has stand-in ids. Changing the rule itself would have made clients of two releases disagree, and this changes no client's answer.

**Test.** `of_two_keys_at_one_address_a_list_with_a_map_names_the_first_in_map_order`.
