# A backup's audit skipped the votes of a passed-over list

**Found by** a model that damaged each file of a backup in turn, on the unchanged programs. Release 0.6 has it too.

**How it showed.** `audit chain --saved` passed though the votes of a list that the chain had passed over were damaged or gone. Clients had used that list.

**Cause.** The audit looked for votes only along its walk. Of the lists beside the chain it asked only whether they show a split.

**Fix.** Their votes count as the chain's do. A second list of one period fails the audit anyway.

**Test.** `the_votes_of_a_passed_over_list_count_as_any_others`.

**Cost.** An archive that never got such a list's votes needs `--votes-from`, as it does for any other list's.
