# A hang-up ended servers

A model found this. The fix comes from commit a8558542, and so does any figure below.

## How it showed

SIGHUP, which log rotation and reload scripts send, ended an authority, a cache and an agent, with nothing in the log.

## Cause

Only SIGINT and SIGTERM were caught, only by lasting commands, and only after their start. Going through the other defaults gave more of the kind.

| Where | What happened | Now |
|---|---|---|
| SIGHUP, SIGUSR1 or SIGUSR2 to any lasting command | It ended | It logs a line and goes on |
| SIGQUIT, which some supervisors stop a program with | A core file, with the keys in it | A clean stop |
| A limit on the size of files | SIGXFSZ ended it | The write fails, as on a full disk |
| A container's first process, which gets no signal that it doesn't catch | Nothing but SIGKILL stopped `fetch`, `status` or a server that was starting | It ends at once. A short command's code is 128 plus the signal |
| A parent that leaves signals blocked | Nothing but SIGKILL stopped any command | All are unblocked |
| A parent that leaves SIGCHLD ignored | `up` couldn't see that a node had ended. This was only reasoned | It is caught |

## Options for SIGHUP

- Ignoring it always would leave a whole test network running after its terminal was closed.
- Stopping cleanly would still take a server down at each log rotation.
- Chosen: it stops the command only if the command had a terminal and has none now. `nohup` and supervisors give it none.

## Tests

`crates/lanternway/tests/network/signals.rs`.
