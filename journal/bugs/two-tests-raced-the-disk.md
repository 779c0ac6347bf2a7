# Two tests raced the disk

`the_runbook_ends_a_rival_chain` failed in two of four runs of its suite: the authority that should refuse the rival took it. The test killed the network as soon as that authority served the document that makes a revocation final.
A document is served before it is synced, as it was in release 0.4, so the kill could take it away.

I first blamed the load, and 48 runs with folders in memory all passed. On a real disk one of 16 failed, and that was the only one in which the authority lacked the file. The test now waits for one more document, and asserts all that it did.
The rival needs six stolen keys, so this is outside the promises. Whether the new committer widened the window wasn't measured.

`evidence_survives_a_restart_and_a_damaged_copy_is_passed_over` failed once. It chose the first copy to damage while an earlier authority could still be writing its own, and the audit then never asked for the damaged one. That cause was found by reading. It now chooses after the kill.

A third race was with the start. `changed_files_are_taken_up_and_broken_ones_stop_no_vote` failed once, and then in none of about 270 runs. Starting one of its seven authorities over 2 s late gave the same symptom every time.
That one counts as lost, and the test stopped one of the six peers that it needed. The failed run had no logs, so this cause is likely and not proved. The test now waits for seven voters first.

A fourth hung. `a_save_that_ends_late_does_not_bring_its_list_back` puts pipes in the place of two files, and took ten virtual minutes to be enough for a real thread to reach the first. On a slow disk the save met the second pipe first, while the test waited at the other.
I suspected the store. Preloading a library that delays each sync by 0.2 s hung the test in both of two runs, and showed the order. It now waits until the save has opened the first pipe, and passed 15 runs with delays from none to 0.2 s.

Two more raced other things. `the_health_page_works_in_a_browser` waited for an alert that a slow round before its pause had raised already. It now waits for the missed vote too.
`a_cache_says_which_of_its_ways_in_fail` once never heard that a closed port failed. Another test's server probably had that port, which I didn't prove. The test now holds it.
