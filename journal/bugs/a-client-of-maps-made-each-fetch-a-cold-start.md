# A client of maps made each fetch in its folder a cold start

**Found by** a model that tested release 0.6.

**How it showed.** Beside `follow --map`, eight runs of `fetch` were seen by 17 servers, and each took a snapshot.

**Cause.** The client of maps gave up earlier lists of both forms. The other then dropped the map, and so knew no listed cache, no guard and no base.

**Fix.** It keeps that map to choose servers by. Once it has met one, it also keeps its base in the file `whole-base`. Sparing the list under its own name was rejected, since a clock that is set back could have brought it into use again.

**Tests.** `a_client_of_maps_in_the_folder_costs_one_of_whole_lists_no_snapshot` and `a_client_of_whole_lists_asks_the_guard_that_another_drew_from_a_map`.

**Cost.** In such a folder each new list is written once more. The first meeting still costs a snapshot.
