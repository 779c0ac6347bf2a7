# Checkpoints shrank and forked

**Found by** a model that tested the unchanged programs.

**How it showed.** An authority on an old disk signed 2 leaves after it had signed 8. When all nine lost their data, each signed a second root for the same origin and size. The archive then stayed healthy, `audit chain` passed, and `audit receipt` blamed the stampers of an honoured receipt.

**Cause.** An authority signed whatever its newest list vouched for, and remembered nothing of what it had signed. The archive took every list off its chain for passed over.

**Fix.** The longest head of each origin is stored in the key folder before it is signed, and only logs that extend it are signed. Nothing is signed before the authority has caught up. The archive and `audit chain` report a final list that the chain leaves out. `audit receipt` says that it can't judge a receipt from before the chain began.

**Test.** `a_log_is_signed_only_if_it_extends_all_that_were_under_its_origin`, `authorities_that_all_begin_anew_sign_no_second_root`, `a_final_list_that_a_new_chain_leaves_out_fails_health`, and `tests/network/archive/audits.rs`.

**Cost.** One small synced write a period. After a new start, no checkpoint is signed until the lost periods are voided.

**Rejected.** Putting the first leaf in the origin would have changed every witness's key, and would miss a fork after the first leaf, as when all nine restore backups.
