# Changes could rest on a base that was about to go

## The problem

Clients that share a folder [store lists as changes](a-list-is-stored-as-its-changes.md). One put its file of changes in place, then looked whether the base was still held, and if not stored the list whole.
If a kill or a full disk stopped that second write, the file stayed. While the client that had given the base up was paused before removing it, the new list looked complete.
Whoever found it gave up the earlier list for it. The paused client then removed the base, and the folder had no list.

This was found by reading. It needs one client to store a list whole while another stores a later one as changes, and a pause between two system calls. It costs a snapshot, and a client that is offline has no list.
Real processes didn't show it: fifteen `follow` processes in six folders were paused and killed for 100 periods, two of the folders were filled now and then, and none of 1,115 copies of a folder was older than the one before.

## Options

| Option | Verdict |
|---|---|
| Remove the file again when the base isn't held | A kill can come before that too. Only reasoned |
| The remover cancels the drafts that need a base | A third client can list the folder between the renaming and the cancelling. Only reasoned |
| The writer looks between its draft and the commit, and a draft keeps its base | Chosen. One listing sees either the draft or the file |

`a_save_that_is_cut_short_shows_no_list_on_a_base_that_is_about_to_be_removed` and `a_base_is_kept_for_changes_that_are_still_a_draft` failed before.

A pause before the removal of a base was [a further case](a-paused-removal-took-a-later-base.md).
