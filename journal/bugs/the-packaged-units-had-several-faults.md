# The packaged units and scripts had several faults

Models that read the package found these.

**How it showed.** The scanner's filter of system calls killed a hook in Node, and the log said only that it had printed nothing. The example's `runtime_dir` was read-only under the unit. The agent for many relays could reach Tor's control socket, and a cache or agent could read the keys of an authority on its host. A purge disabled an administrator's own units, and a reinstall reset a folder's rights.

**Cause.** Each unit was written from the authority's, and tried only with this project's own programs.

**Fix.** The scanner's unit refuses unknown calls and doesn't kill for them, which covers other runtimes as adding Node's one call would not. The scanner names a hook's signal. The units hide those folders, the example names a folder inside the unit's, and the scripts name the package's units.

**Test.** `a_hook_that_dies_of_a_signal_is_said_to`. The filter and the folder were tried with stand-ins for systemd, and the units pass `systemd-analyze verify`.

## Under systemd

We later ran the package under Debian 13's systemd 257, in an emulated machine without a network card: one authority of four, a cache on port 80, all three kinds of agent, and a scanner with a hook in Node. It began on release 0.6, whose scanner measured nothing, and was upgraded. All six units then ran, the relays kept their identities, and a killed authority came back. A retired agent stayed stopped, no agent saw into `/run/tor`, and a purge kept the keys.

Hiding the authority's folders had left a cache able to signal it, or to read it through `/proc`, as they had one user. Caches and agents now have users of their own. A model also found that `--check` refused a fresh host, whose folders only the first start made, so `postinst` makes them.

The first form of that change gave the files to the new users during the upgrade. A model showed that running agents then lost their keys, and so `Running`, and that the pattern `relay*` took an authority's file. Restarting them from `postinst` would have undone a `--leave` that was sent from elsewhere, and failed on keys in other folders. So a unit that has run keeps its user by a drop-in, until its administrator deletes that. The same trial then kept every relay and the cache `Running` through the upgrade, reloads, restarts and the move.

No test in CI boots a machine.
