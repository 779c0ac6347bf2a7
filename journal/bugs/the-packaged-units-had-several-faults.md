# The packaged units and scripts had several faults

Models that read the package found these. None of it has run under systemd.

**How it showed.** The scanner's filter of system calls killed a hook in Node, and the log said only that it had printed nothing. The example's `runtime_dir` was read-only under the unit. The agent for many relays could reach Tor's control socket, and a cache or agent could read the keys of an authority on its host. A purge disabled an administrator's own units, and a reinstall reset a folder's rights.

**Cause.** Each unit was written from the authority's, and tried only with this project's own programs.

**Fix.** The scanner's unit refuses unknown calls and doesn't kill for them, which covers other runtimes as adding Node's one call would not. The scanner names a hook's signal. The units hide those folders, the example names a folder inside the unit's, and the scripts name the package's units.

**Test.** `a_hook_that_dies_of_a_signal_is_said_to`. The filter and the folder were tried with stand-ins for systemd, and the units pass `systemd-analyze verify`.
