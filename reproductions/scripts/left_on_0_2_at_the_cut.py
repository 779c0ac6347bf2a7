"""Four authorities still run release 0.2 at a round's cut, and upgrade just after it."""

import os

from rig.network import Network
from rig.operators import FOUNDERS, WITNESS, Operators, agent
from rig.processes import Processes
from rig.script import arguments, begin, until, verdict

parser = arguments(__doc__, control="they upgrade before the cut instead")
parser.add_argument("old", type=os.path.abspath, help="the path of release 0.2's lanternway")
options = begin(parser)
processes, network = Processes(options.old), Network(period_s=24)
operators = Operators(processes, network)


def upgrade(names: list[str]) -> None:
    processes.stop(*names)
    operators.start(*names)


operators.found(lead_s=14)
due = operators.documents(1).period + 1
processes.run(*agent("relay", 7000), "--nickname", "relay", "--once", "--json")
processes.program = options.program
upgrade(FOUNDERS[:5])
until(network.cut(due) + (-8 if options.control else 0.5))
upgrade(FOUNDERS[5:])
until(network.top(due))
is_missed = network.document(WITNESS, due) is None
operators.documents(1)
# Whatever becomes of that period, the upload must be listed, and nobody may have voted twice.
processes.run("audit", "receipt", "--network", "network.toml", "relay")
if "signed two" in operators.look("audit", "proof")[1]:
    verdict(["an authority voted twice"])
verdict(["the period is missed, though all nine are connected"] if is_missed else [])
