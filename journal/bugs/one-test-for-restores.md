# One test for restores

## The problem

An authority on a restored backup may lack what it has promised, and must catch up before it votes. Release 0.4 told a restore from a reboot by ten signs: of the journal, two markers, a tripwire, the data file's identity, its times, and the times of the documents. They erred both ways.

- A plain `cp` into the file of release 0.3 passed, and so did a backup from before going back to 0.3 if the tripwire was gone. Either could lose an upload.
- One damaged document counted as a restore, since its file had been written after its birth. On real processes with three down, one flipped bit cost all three periods that were watched.
- A move of `data_dir` across a reboot counted as a loss.

## Options

| Option | Result |
|---|---|
| Mend each sign | The first fault has no sign: such a file is the same as after an outage |
| Count every reboot as a loss | No file test at all, but one reboot with three down stops the list. Reasoned |
| Trust the counts alone | A backup of both folders has a marker that fits its data. Three of those beside three absent authorities lose data with no liar. Reasoned |
| **A run id and a witness** | Chosen |

Each start writes a new run id to the journal, the marker and the data, in that order. The witnesses keep the data's old id beside it until the data has the new one, so a power cut or a full disk costs nothing. Data is trusted if it has its witness's run and at least its count. The witness is the journal, or else a marker that is still the file which it names. Nothing looks at the data's files or their times.

The id is the time of the start, which always rises, and 64 random bits. A random id alone can't say whether a journal is older or newer than the data, and only the older must be discarded.

## Earlier data

Data of 0.3 or earlier has no witness, so it keeps every record and starts as lost. Data of 0.4 gets the same test, with its `last-run` as part of its marker. Two of 0.4's signs stay in `migrate`. Without a journal the data must be the file that it names. And the tripwire must be the very file that 0.4 set. That is stricter than 0.4, which let a missing tripwire pass, and a copied one beside a journal. It closes the backup from before going back. The cost is a catch-up for one who moves `keys` to another disk at the upgrade, or whose key folder never took the tripwire.

## A wrong first draft

The start now rewrites the marker, and the first draft carried its count over. Take a backup of both folders from within the last run. Only the journal's count shows that it is behind, and the protocol stores that finding later. A reboot in between would have left an original marker that vouched for the old count. So a marker that replaces a copy takes the journal's count, and a journal without a count is no witness beside a copied marker. This was found by reading, and the histories with `BackUpInRun` fail without either rule.

## Tests

`store/history_tests` plays each history with four ways to copy, with and without birth times, and again with a start on a full disk. Releases 0.3 and 0.4 are simulated there, since a committed folder is always a copy. `checker/outside/test_upgrade.py` has the real ones: three backups of 0.4 are noticed and the six other authorities aren't, and `migrate/tests.rs` compares every record of all four releases.

The flipped bit with three down cost periods 4 to 6 under release 0.4, and none now. `a_damaged_document_is_no_copy` keeps that.

## What remains

A snapshot of the whole disk keeps the marker's very file, so it [still passes for a reboot](a-restored-backup-passed-for-a-reboot.md#what-remains-and-why). A backup with the last run and the last count passes, and lacks no stamp or vote. It may lack records that aren't counted, such as an acceptance. Under 0.4 that was so beside a journal or after a plain `cp`.
