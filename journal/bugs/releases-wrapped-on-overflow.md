# Releases wrapped on overflow, and a datagram's panic ended the server

**Found by** a model that read the code.

**How it showed.** It never did, and no trigger is known. Tests panic where a sum overflows, and releases went on with a wrong number. A panic while a datagram was handled would have ended a cache, or an authority's voting.

**Cause.** The release profile had no `overflow-checks`. All datagrams are handled in the server's own task, and Rayon aborts the process when a worker's job panics.

**Fix.** Releases check the workspace's own crates. The service of datagrams starts again a second after a panic, and a worker's panic ends only its job. A panic under the scheduler's lock still ends the process, since nothing could be served after it.

A check turns a harmless wrap into a crash, so I first listed the product's unchecked arithmetic with Clippy's `arithmetic_side_effects`, and read each line but plain counters. I followed about fifteen that looked as if an outside number could reach them, and found none that overflows. That was a reading, and no proof.

**Test.** `a_job_that_panics_on_a_worker_ends_only_its_caller_and_keeps_no_place` aborted before the fix. The restart has only `a_task_is_started_again_after_each_panic`, since no datagram is known to cause a panic. No test reads the profile.
