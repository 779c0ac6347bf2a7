"""An authority whose data folder is emptied must exit or go on, and not blame its disk until a restart.

The script restarts an authority that exits, as a supervisor would.
"""

import re

from rig.hosts import HERE
from rig.network import Network
from rig.operators import Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict
from rig.waiting import poll

options = begin(arguments(__doc__, control="the folder itself is removed, which a mount point doesn't allow"))
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network, spare_periods=8)
operators.found()
operators.documents(2)
HERE.sh("rm -r alpha/data" if options.control else "rm -r alpha/data/*")
if poll(lambda: processes.has_exited("alpha"), 14):
    operators.start("alpha")
operators.documents(5)
network.say(re.findall(".*silent.*", processes.log("alpha"))[-1:])
its, newest = network.newest("alpha"), operators.newest()
if its < newest - 1:
    verdict([f"it still runs, at period {its} of {newest}, and /health says {network.health('alpha')}"])
verdict([])
