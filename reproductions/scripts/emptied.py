"""A running authority whose data folder is emptied neither exits nor goes on. It blames its disk until someone restarts it.

Usage: emptied.py PATH/TO/lanternway [--control]
  --control  the folder itself is removed, which a mount point doesn't allow
The script restarts an authority that exits, as a supervisor would.
Prints FAULT and exits 1 while the fault is there, 0 once it is gone, 2 if the set-up failed.
"""

from operators_rig import *

found(period=4)
documents("a1", 2)
subprocess.run("rm -r a0/data" if CONTROL else "rm -r a0/data/*", shell=True, check=True)
exited = wait("exit", lambda: PROCS["a0"].poll() is not None, 14, must=False)
if exited:
    authority("a0")
documents("a1", 5)
say([line for line in log("a0").splitlines() if "silent" in line][-1:])
verdict(
    []
    if newest("a0") >= newest("a1") - 1
    else [f"it still runs, at period {newest('a0')} of {newest('a1')}, and /health says {health('a0')}"]
)
