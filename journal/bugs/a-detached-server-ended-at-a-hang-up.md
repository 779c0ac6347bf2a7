# A detached server ended at a hang-up

**Found by** a model that tested an earlier fix on real processes.

**How it showed.** A server that had been started from a terminal, and had outlived it, stopped at the next log rotation. One whose parent had ignored SIGHUP stopped at the logout.

**Cause.** [The earlier fix](a-hang-up-ended-servers.md) took any SIGHUP after the terminal's end for the terminal's own. Its handler also replaced what the parent had chosen.

**Fix.** Only a signal within two seconds of the terminal's end stops the command, and none does if SIGHUP was ignored at the start. The second is known only on Linux.

**Test.** `a_server_that_was_detached_from_its_terminal_outlives_it_and_later_hang_ups`, which failed first.
