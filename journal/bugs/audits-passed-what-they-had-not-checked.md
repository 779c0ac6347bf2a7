# Audits passed what they had not checked

**Found by** two models that tested the unchanged programs.

**How it showed.** With `--from ARCHIVE`, `audit chain` and `audit split` missed a twin that the archive served. `audit chain` stopped at an archive's first hole with exit code 0, and passed emptied files of votes. `audit log` left out authorities that didn't answer.

**Cause.** Only an archive's folder was searched for twins. A hole looked like the end of what servers keep.

**Fix.** A named server is asked what it has beside its chain, and each claim is checked by fetching the lists. The walk goes on behind a hole, and then fails. It reads each file of votes in a folder. A silent authority's checkpoint is `missing`.

**Test.** `tests/network/archive/audits.rs`, and the end of `false_leaves_are_passed_over_and_only_an_authoritys_own_false_checkpoint_accuses_it`.

**Cost.** An archive with a hole passes only with a `--to` that is after the hole.
