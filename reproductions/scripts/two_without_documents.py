"""Seven authorities run, and two of them return without their documents, which take a few seconds to fetch.

If both gave up the fetch and counted as lost, each would wait for the other, and no list would follow.
"""

import shutil
import time

from rig.hosts import HERE
from rig.network import Network
from rig.operators import FOUNDERS, Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict

EMPTIED, DOWN = ["alpha", "delta"], ["theta", "zeta"]

parser = arguments(__doc__, control="only one of the two lacks its documents")
parser.add_argument("--seconds", type=int, default=4, help="for how long no server gives a document")
options = begin(parser)
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network, spare_periods=10)
operators.found()
operators.documents(4)
processes.stop(*EMPTIED)
operators.documents(2)
processes.stop(*DOWN)
for name in EMPTIED[options.control :]:
    shutil.rmtree(f"{name}/data/documents")
# The peers' ports stay open, so the links come up first.
rules = [f"pref 1 ipproto tcp dport {network.ports[name]} prohibit" for name in FOUNDERS]
HERE.sh("ip rule add pref 2 lookup local && ip rule del pref 0")
HERE.sh("\n".join(f"ip rule add {rule}" for rule in rules))
operators.start(*EMPTIED)
time.sleep(options.seconds)
HERE.sh("\n".join(f"ip rule del {rule}" for rule in rules))
if operators.documents_if_any(2) is None:
    verdict([f"no list follows, and alpha's /health says {network.health('alpha')}"])
verdict([])
