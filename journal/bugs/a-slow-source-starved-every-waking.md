# A slow source starved every waking

**Found by** a model that tested release 0.6.

**How it showed.** With one throttled mirror of the app's, no waking of 25 s asked a server. With throttled servers, none asked the network's mirror. And each start took another of the network's mirrors, and so dropped its partial download.

**Cause.** Any progress held the next source back for longer than a waking, and nothing was remembered.

**Fix.** [A source that has used up a download goes last](../design/who-is-asked-first-after-a-waking.md). The order of the network's mirrors is stored. The servers' answers no longer renew their term of 70 s, and only a kept quarter does.

**Tests.** `each_slow_mirror_of_the_apps_costs_one_waking`, `slow_servers_cost_one_waking` and `a_slow_line_keeps_to_the_mirror_whose_parts_it_has`.

**Cost.** More sources see a client whose wakings bring nothing. A download with several sources that takes over 2 s writes one small file.
