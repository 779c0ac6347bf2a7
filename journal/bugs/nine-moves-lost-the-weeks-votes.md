# Nine moves in turn lost the week's votes

**Found by** a model that tested release 0.6.

**How it showed.** While the archive was off, each authority in turn started on an empty data folder, as the runbook for moving has it do. Afterwards nobody had the votes of lists that were 28 periods old, and `status` said that nothing needed attention.

**Cause.** A recovery took lists and uploads from peers. Nothing filled the folder of votes again.

**Fix.** An authority fetches the votes of every list on its chain for which it has no file, whatever the reason, from its peers' public ports. It checks them as an archive does, by the same function. It works only between a round's list and the next cut, on a thread of its own.

| Option | Verdict |
|---|---|
| Fetch during the recovery, over the peer links | It needs a peer version, and keeps the authority from voting for as long as 141 MB take |
| Have the runbook ask for a current archive | A lost disk follows no runbook |
| Ask several peers at once, as for lists | Two liars could each fill the limit on a reply. One at a time keeps one reply in memory, and a peer that fails is left out for the rest of the pass |
| Allow a reply the 256 MiB that an archive does | Any missed round would let a liar cost an authority that much, and a few times more to decode it. The limit follows the list's size instead |

**Tests.** `an_authority_that_lost_its_disk_fetches_the_votes_again_and_takes_no_false_ones` and `nothing_is_fetched_from_just_before_a_cut_until_that_rounds_list_is_out`.

**Cost.** One download of a week's votes after a lost disk, which is about 100 MB at 8,000 relays by the sizes in [the earlier entry](../design/votes-are-kept-as-long-as-their-lists.md), and one period's after a missed round. The oldest list's votes aren't fetched, since they can't be checked without its parent. Nor are votes of over 16 MiB and 1 KiB a relay, which only a flood of uploads makes.
