# A restored backup passed for a reboot

Overtaken in part: the upload that a snapshot forgets is now [listed late](a-forgotten-upload-is-posted-again.md), and no longer lost.

Found by a model that reviewed the design for lost disks. It was then held to have no fix, and a model that had not written that argument tried to refute it.

## How it showed

X stamps an upload beside A, B, C and two liars, while D, E and F are cut off. X reboots, and both its folders are restored from just before. It catches up from D, E, F and the liars, and these six make a document without the upload. If the backup is from before votes that D, E and F never saw, they pass over a final document in the same way.

## Cause

The marker went back with the data. The argument said that every byte is then as after a reboot. That is true of the files' contents only.

## Fix

The kernel sets a file's change time, and `cp`, `tar`, `rsync` and their like can't put it back. So the marker holds the change time that it was written at. If the file's is later, and no journal vouches for the data, the authority is lost, and waits for six peers. That rule [let prompt copies pass](a-prompt-copy-passed-for-a-reboot.md), and the marker now names its file instead.

## Test

`a_marker_that_is_put_back_from_a_backup_is_known_for_a_copy_until_it_is_written`, and `both_folders_that_are_copied_back_from_the_same_period_break_no_receipt`.

## Cost

An authority that reboots, and whose marker had its owner or mode changed since its last stamp or vote, is lost for nothing. That takes 10 s while six peers are up.

## What remains, and why

A snapshot of the whole file system or virtual disk keeps each file as it was. `a_whole_disk_restore_of_the_same_period_beside_two_liars_breaks_no_receipt` and the two that `rival_chains.rs` expects to fail stand for that.

No rule can cure that unless **every** reboot among the last six stops the list.

1. Take any run in which X reboots with its disk, while A, B and C are out of reach of the other six. Nobody lies.
2. Make a second run. From the moment at which X stopped, it is instead cut off from D, E and F, and reaches A, B and C. Two of its five peers, L and M, lie. They give A, B and C the newest document, and these six give a receipt, which takes a second. X's disk then goes back to that moment, and it boots when it did in the first run.
3. L and M tell D, E, F and X what they told them in the first run. No more than three are ever cut off.

X, D, E and F see the same bytes at the same times in both runs. If they vote in the first, they break the receipt in the second. These were tried against that:

- **Peers count stamps or runs.** Only L, M, A, B and C saw any. [Counting boots](a-clone-kept-its-originals-number.md) was built, and exposes the snapshot if one of D, E and F heard of a later boot.
- **X notes a clean stop, or how long it was away.** The snapshot may be of a stopped host, and the detour takes less time than a boot.
- **Stampers pass on what they stamp.** They do, but with three down a receipt can't wait for D, E or F.
- **X votes with five, and goes on asking a sixth.** The document is made before any sixth answers. In the failing test no sixth peer ever reaches X, so this design sends the same votes as today's, and it wasn't built. It would help only if A, B or C came back between X's catching up and the cut, and a lying leader then left out all their votes.
- **X votes, and gives no stamps until a sixth has answered.** The stamp that is lost was given before the reboot. And with three down, each reboot would stop all receipts.
- **X marks its vote as doubtful, and a merge with one needs seven.** With three down there is no seventh, so that is the wait under another name.
- **A receipt counts no stamp that a snapshot could take back.** Any stamp is such a one. That is [the design with seven stamps](three-lost-disks-undid-final-documents.md), which gives no receipt with three down, and saves no final document.
- **Every start without a journal asks six peers.** That is a full cure for one snapshot at a time. But any reboot with three down or silent would then stop the list until an operator acts, and `one_reboot_among_the_last_six_costs_no_period` forbids that.

A counter outside the disk, as in a TPM, would refute step 2. Virtual machines put theirs back with the snapshot. The manual says to empty `data_dir` after going back to one, which is always noticed.
