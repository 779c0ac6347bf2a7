# One stalled sync hung a relay's agent

**Found by** a model that tested the unchanged programs.

**How it showed.** A new onion key was never uploaded, the probe port fell silent, and the relay lost `Running`, with nothing in the log.

**Cause.** The revision and the receipt were synced on the one task that also answers probes.

**Fix.** Both are written in order on another thread. The agent waits 10 s for each, and then warns and goes on, as it does after a failed write. So a disk that is slower than that can cost `--once` its saved receipt. Reads of the key files still block that task, and a stalled disk still gets no key proofs. The tester found that no line said the latter, so now one does; no test here covers that line.

**Test.** `a_new_onion_key_is_uploaded_though_the_disk_stalls_in_a_note`.

**What went wrong at first.** The two waits counted against the time limit of `--once`, so a slow disk made it report a failure though it had a receipt. Another tester found that. They no longer count: `a_slow_disk_does_not_use_up_the_time_for_a_receipt`.
A stop during the write also dropped the receipt: `notes_under_way_are_finished_in_order_before_a_stop`.
