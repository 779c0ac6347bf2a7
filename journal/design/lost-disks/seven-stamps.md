# Seven stamps and a floor: not chosen

The first plan for lost disks was to acknowledge an upload only on seven stamps, or once a signed document showed it, and to keep the newest final document's period in the key folder, as a *floor*.
A model that reviewed it repaired that plan. It lost to [six peers after a loss](../../bugs/three-lost-disks-undid-final-documents.md), since it gives no receipt with three down, and can undo a final document when keys come from a backup.

## What was wrong in the first plan

1. **Keep seven stamps, and drop "or a signed document shows it".** Six, including two liars, list a retirement. One loses its disk, and rebuilds on the parent with the liars and three that lag. The retirement is gone for good. There are two more traps:
   - Unconfirmed batches fill the origin's window. With three down, only 256 of 2,000 uploads were listed.
   - An authority stamps, loses its disk, and catches up before the seventh stamp is given. One more loss breaks that receipt.
2. **Keep the rule about memory, and raise the floor.** The final document's period leaves [a voter that never saw the child](../../bugs/a-voter-that-never-saw-the-child.md) open. Uploads need no longer keeping, since seven stamps outlast an undone document.
3. **A newcomer need not follow the old committee for safety.** A floor closes [that case](../../bugs/a-newcomer-undid-final-documents.md).
4. **Recover everything, but only after a loss.** No new bound is needed, since a liar already gets only one view.
5. **Some waits never end.** Five wiped authorities wait for ever with all nine up. Nine wiped never reach their floor unless a fallback has the list.
6. **Drop the listing of expired certificates.** An acknowledged upload is listed before that matters.

## The repaired rules

1. **Receipts** (`uploads/receipts.rs`). The origin needs seven stamps. At six, the batch leaves `under_way`, and all 2,000 are then listed. After 10 s it answers 503, "stored but not confirmed". Verification stays at six, so agents don't change.
2. **Marker** (`authority/src/store`). After each commit, and before sending, write the data folder's run and commit count to the key folder. Runs alone miss the lab's live backups. A data folder behind its marker is *lost*, and the marker says so until catching up ends. No marker means a kept memory, except for a newcomer. Otherwise founding needs all nine.
3. **Answers** (`message.rs`, `authority/uploads.rs`). A lost authority answers in a new kind of message, which 0.3 refuses. Keep asking it.
4. **Catching up** (`catch_up.rs`). It ends on five peers that aren't lost, or on fresh answers from all eight. A lost authority ignores the share.
5. **Floor** (`authority.rs`, `records.rs`). Keep the newest document's period in the key folder, unless it is void. Below it, ask the fallbacks, and wait for six peers in place of five. Catching up resets it.
6. **Newcomer** (`authority/seating.rs`). Its floor is the last period that six haven't released. In its first catching up, the leaver counts as a peer.
7. **Runbook.** Deleting the marker and the floor ends a wait, and may lose data.
8. **Stale stamps** (may land later). Count a stamp only if its signer's `Pong` has the same `clock_setting` before `Hold` and after the seventh stamp.

## With three down

Uploads are listed, but nobody gets a receipt. Two silent liars and one down do the same. Agents of 0.3 accept seven stamps. Without them they keep retrying, and `--once`, `--leave` and `--retire` exit with 1.

The brief promises no receipt.

## The alternatives

- **Six stamps, and six peers after a loss,** keeps receipts, needs no floor, and is smaller. But one lost disk with three down stops the list, and one whole-disk restore beside two liars loses an upload. Choose it only if receipts outrank promise 2.
- **Sitting out a document** only postpones the same vote.
- **Copying uploads to the key folder** passes the tests, and survives no real loss of a disk.

## What is impossible

- **Detecting a whole-disk restore.** It looks exactly like a reboot. Seven stamps outlast one at a time, up to the share. Uploads can be lost once liars and simultaneous restores number four. Beside two liars, any old key folder can undo a final document.
- **Both promises with two lost disks and three away.** The absent may be the only holders. Three lost disks and two silent liars therefore wait for operators. A newcomer without its leaver counts as one.
- **Passing both tests of the voter that never saw the child.** A wiped voter can't tell a hidden parent from a final one. The trial lets it wait for a seventh. Two such voters and two silent liars need operators.

## What was checked

[`model.py`](model.py) is exhaustive for one upload and two documents, without time or shares. With key folders kept and three lost at once, these rules miss no upload and undo nothing.

[`seven-stamps.patch`](seven-stamps.patch) applies to commit 92c2f3a, and roughly builds rules 1 to 6 in the protocol crate, under `TRIAL=seven,memory,floor,window`. It plays the three cases under bullet 1. The tests of the newcomer, of that voter and of the share pass. Thirteen others newly fail, eight of them for wanting a receipt from six. About 25 seeds of the deep search found one new stop: a lost disk during a hand-over, with three away. Counting the leaver should end it.

That remedy, the marker's file, the agents, the outside checks and the impossibility arguments are only reasoned. Rule 8 is only modelled. Nothing ran on real processes.
