# A restart forgot usable maps

A tester, a model, found that a restarted cache answered 204 for all maps but the newest two, so a download of an older one began again.

A start noted only the maps of the documents that it kept in memory. It now reads the other usable documents too, which costs up to four more reads. My first version also set damaged ones aside there, which a test of damage refused.

The test is `a_restarted_server_has_the_map_of_each_list_that_it_serves`.
