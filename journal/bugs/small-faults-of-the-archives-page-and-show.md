# Small faults of the archive's page, and of `show`

**Found by** models that used release 0.6 by its manual and in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A paste of 40,000 characters gave the browser's page for status 431 | The server refuses such a head before it reads the query | The fields take 256 characters |
| A dropped relay's nickname gave "No relay matches" | The search is among listed relays | It links to the same search among former ones |
| The page of a stopped archive looked current | It has no script, and had no date | It says when it was made |
| On a phone, a cache's old page looked current when it was scrolled down | Its warning is at the top | That stays in sight |
| A cache without clients showed hundreds of downloads | The authorities' tests must look like clients, so they are counted | It says that tests are included |
| A time before the first list gave "lacks the list of period 0" | That is the period of all such times | It says when the network began |
| `show OLD NEW` printed no nicknames unless both had an annex | Comparing needs both, and naming went with it | Either annex names rows |

**Tests.** `the_page_says_when_it_was_made_and_points_to_the_former_relays`, `a_caches_page_gives_no_verdict_once_it_is_old`, `a_date_gives_the_list_in_use_and_never_the_one_before_a_hole` and `show_has_the_nicknames_of_whichever_list_has_its_annex`.
