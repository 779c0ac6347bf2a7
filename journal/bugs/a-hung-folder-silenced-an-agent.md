# A hung folder silenced a relay's agent

`reproductions/scripts/bad_folders.py` found it, and at first allowed it.

**How it showed.** While its folder hung, a lone agent answered nothing, and its relay lost `Running`.

**Cause.** It looked at its key files each second, in the task that also answers probes.

| Option | Verdict |
|---|---|
| Answer probes in another task | A host does. But the agent then misses a new onion key elsewhere, and vouches for the old one. Reasoned only |
| Use each relay's own blocking threads | A host of 2,000 relays would keep 4,000 more threads, or start as many each second. Reasoned only |
| **One pool for the process, with no limit that hung looks could reach** | Chosen |

**Fix.** Both looks run in that pool. A hang of the agent's own files changes nothing. A hang of another program's onion key counts as an unreadable key, so probes fail and the log says why.

**Tests.** That script now demands that the relay answers and stays `Running`. `a_look_that_hangs_is_reported_and_holds_up_no_later_one` covers the pool.

**The rest.** At first a changed signing key or family certificate was still read in the agent's task, just after its folder had answered. A hang that began in that moment stopped the agent as before. Those reads and the writing of the spare key now use the pool too, without the folder's lock. `a_key_file_whose_read_hangs_does_not_hold_up_the_task_that_answers_probes` shows it with a named pipe, which answers a look and holds up a read.
