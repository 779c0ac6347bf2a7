"""Nine run release 0.3, and upgrade. Some have had a backup written into their files first.

Those must count as lost, and no other, however release 0.3 was stopped.
"""

import os
import shutil
import signal
import subprocess
import time

from rig.network import Network
from rig.operators import FOUNDERS, Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict

RESTORES = {
    "alpha": "cp backups/alpha/records.redb alpha/data/",
    "delta": "cp -a backups/delta/records.redb delta/data/",
    "epsilon": "cp -r backups/epsilon/. epsilon/data/",
}
KILLED = ["delta", "epsilon", "eta", "gamma"]
WITHOUT_JOURNAL = ["gamma", "iota"]

parser = arguments(__doc__, control="nothing is restored")
parser.add_argument("old", type=os.path.abspath, help="the path of release 0.3's lanternway")
options = begin(parser)
processes = Processes(options.old)
operators = Operators(processes, Network(period_s=6))
restores = {} if options.control else RESTORES
operators.found()
operators.documents(3)
# No vote follows the backups, so peers can't expose them.
time.sleep(0.5)
os.mkdir("backups")
for name in restores:
    subprocess.run(["cp", "-a", f"{name}/data", f"backups/{name}"], check=True)
processes.stop(*KILLED, how=signal.SIGKILL)
processes.stop(*(name for name in FOUNDERS if name not in KILLED))
time.sleep(0.1)
for command in restores.values():
    subprocess.run(command.split(), check=True)
for name in WITHOUT_JOURNAL:
    shutil.rmtree(f"{name}/run")
processes.program = options.program
operators.start(*FOUNDERS)
operators.documents(2)
copies = {name for name in FOUNDERS if "its folders are a copy" in processes.log(name)}
verdict(
    [f"the backup of {name} passed" for name in sorted(restores.keys() - copies)]
    + [f"{name} was taken for a copy" for name in sorted(copies - restores.keys())]
)
