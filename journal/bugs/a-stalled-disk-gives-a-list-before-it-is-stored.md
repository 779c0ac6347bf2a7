# On a stalled disk, an app gets a list before it is stored

**Found by** a model that listed the promises of 0.5. Its manual said that a list is stored before the app gets it, and also that lists are used unstored once a save has taken 4 s. We added an exception to the first, and a tester, a model, judged that a weaker promise. The promise is back, and the breach is a known issue.

**How it shows.** The disk stalls, the app gets list 100, and is killed. It starts again with list 99. No guard is lost.

**Why it stays.** While a disk takes no write, the client can give the new list unstored or withhold it. There is no third way. Withholding it leaves the app on another list than everyone else's, which tells it apart, and then with none. It would also break the manual's other promise, which `a_state_folder_that_stalls_does_not_keep_a_later_list_from_use` checks. A list can be fetched again, so it is given. Guards can't, so they wait.

**Test.** `a_list_is_stored_before_the_app_gets_it_though_the_disk_stalls` is expected to fail.
