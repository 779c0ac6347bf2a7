"""All nine upgrade, see one document, and go back by the manual's steps while a relay holds a receipt.

`status` must say that an order is needed, and nothing may be lost.
"""

import json
import os

from rig.network import Network
from rig.operators import CURRENT, FOUNDERS, Operators, agent, keys
from rig.processes import Processes
from rig.script import arguments, begin, broken, verdict, wait

parser = arguments(__doc__)
parser.add_argument("old", type=os.path.abspath, help="the path of release 0.3's lanternway")
options = begin(parser)
processes = Processes(options.old)
operators = Operators(processes, Network(period_s=6))


def restart_all(program: str) -> None:
    processes.stop(*FOUNDERS)
    processes.program = program
    operators.start(*FOUNDERS)


operators.found()
operators.documents(2)
restart_all(options.program)
planned = wait("plan to move", lambda: new if (new := operators.documents()).lines("merge-plan") else None)
if planned.lines("merge") != [["3"]]:
    broken("the version has moved already")
if "from merge version 3 to 4" not in operators.look("status")[1]:
    verdict(["`status` doesn't say that the next document has version 4"])
processes.run("merge-order", "draft", *CURRENT, "--merge", 3, "--out", "draft")
approvals = operators.approve("merge-order", FOUNDERS[:6])
for name in FOUNDERS[:4]:
    processes.run("merge-order", "install", *CURRENT, *keys(name), *approvals)
wait("order", lambda: operators.documents().values("merge-plan") == ["3"])
receipt = json.loads(processes.run(*agent("relay", 9500), "--nickname", "relay", "--once", "--json"))
restart_all(options.old)
document = operators.documents_if_any(2)
is_listed = document and receipt["id"] in document.values("relay")
verdict([] if is_listed else ["release 0.3 has published no list with the relay"])
