"""Eight upgrade, go back to release 0.3, and upgrade again without their journals.

Some have had a backup from the first upgrade written into their files. Those must count as lost, and no other.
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
    "alpha": "cp -a backups/alpha/data/. alpha/data/",
    "delta": "cp backups/delta/data/records.redb delta/data/",
    "epsilon": "cp -a backups/epsilon/data backups/epsilon/keys epsilon/",
}
# With nine the network would move to merge version 4.
EIGHT = FOUNDERS[:8]

parser = arguments(__doc__, control="nothing is restored")
parser.add_argument("old", type=os.path.abspath, help="the path of release 0.3's lanternway")
options = begin(parser)
processes = Processes(options.old)
operators = Operators(processes, Network(period_s=6))
restores = {} if options.control else RESTORES
operators.found()
operators.documents(2)
processes.stop(*FOUNDERS)
processes.program = options.program
operators.start(*EIGHT)
operators.documents(2)
processes.stop(*EIGHT)
os.mkdir("backups")
for name in restores:
    subprocess.run(["cp", "-a", name, "backups/"], check=True)
# No vote follows the backups, so peers can't expose them.
processes.program = options.old
operators.start(*EIGHT)
time.sleep(1.5)
processes.stop(*EIGHT[::2], how=signal.SIGKILL)
processes.stop(*EIGHT[1::2])
for command in restores.values():
    subprocess.run(command.split(), check=True)
for name in EIGHT:
    shutil.rmtree(f"{name}/run")
processes.program = options.program
operators.start(*FOUNDERS)
operators.documents(2)
copies = {name for name in FOUNDERS if "its folders are a copy" in processes.log(name)}
verdict(
    [f"the backup of {name} passed" for name in sorted(restores.keys() - copies)]
    + [f"{name} was taken for a copy" for name in sorted(copies - restores.keys())]
)
