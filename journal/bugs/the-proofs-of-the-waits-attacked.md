# The proofs of the waits, attacked

A model that had written none of [the proofs](../design/proofs-of-the-limits.md#where-time-must-give-way) looked for a rule that tells each one's two runs apart.

| Wait | What was tried | Verdict |
|---|---|---|
| A reboot in the round | Have five peers note that it enters a round. Those can be the two liars and the three silent ones | It stands, but only against a snapshot of the whole disk, which the README didn't say |
| A lost disk | Seven stamps. Three down would then stop all receipts | It stands, and now has its own proof and test |
| A dead leaver | Stop stamping at the release, and send the uploads with it | That would work, at the cost of all receipts from the release to the cut. It wasn't built. The proof now names its premise |
| A pause | Peers note their time on the disk | **It fell**, unless the peers were off throughout |
| Expired keys | Count confirmations. The two members who have them may be the liars | It stands |
| Two voidings | Let the peers follow the pledge | It shows only that going back is unsafe. Following could seat a newcomer that was withdrawn, and wasn't built |

## The pause

**How it showed.** One of the last six is paused for three periods, and its five peers reboot as it wakes. No list was on time again. The old test stopped the peers before the pause, and so hid that their clocks can have run through it.

**Cause.** Only the journal said when a clock was last set, and a reboot loses that.

**Fix.** While a list is overdue, an authority notes its time and that setting on the disk with each ping. A start less than a period later keeps the setting.

**Tests.** `one_of_the_last_six_follows_peers_that_ran_through_its_pause_and_then_rebooted` and `five_that_reboot_under_a_bad_time_server_in_an_outage_do_not_take_the_sixth_with_them`.

**Cost.** One write for each ping during an outage. Three that reboot in an outage under a bad time server can lead a fourth on that server ahead by less than a period, as its own reboot would have.

## Arguments that were only read

- Six founders give no receipts, and nor do six that upgrade from 0.3 and know of no seventh. That guards against three founders on new hosts beside three that never started. It stands, and both have tests.
- Data of release 0.3 has no witness, so nothing tells it from a backup. `data_of_0_3_is_a_loss_once` tests that.
- Release 0.4 counts every pong as word that no newer list is final, so a newcomer can't tell it the time. `release_0_4_is_sent_a_pong_only_by_one_that_has_kept_its_memory` tests that.
- Six clocks that start far ahead look like six that were off for that long.
- Release 0.4 signs no testimony, so an agent must reach it. `those_that_stay_busy_are_asked_at_most_four_times_a_second_and_not_for_ever` tests that.

**That fix was taken back.** A tester, a model, cut three authorities off past one deadline, stepped all clocks by 0.7 periods, and restarted the three. The other six followed them, so every list was signed early, and each repeat added to it. The fix had trusted any reboot within a period of the noted time. A wrong time is worse than the wait, so the first test is now expected to fail.
