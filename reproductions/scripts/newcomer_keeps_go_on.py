"""A dead authority's seat is handed over, and three more go down once that is released.

So the newcomer will have five peers. Its operator runs `go-on --accept-loss` when it has started, which holds
"until the authority next stops". Publication must not stop.
"""

import time

from rig.network import Network
from rig.operators import FOUNDERS, Operators, keys
from rig.processes import Processes
from rig.product import lanternway
from rig.script import arguments, begin, broken, verdict, wait
from rig.waiting import poll, until

options = begin(arguments(__doc__, control="the order is given just after the cut at which it is seated"))
processes, network = Processes(), Network(period_s=8)
operators = Operators(processes, network)


def order() -> None:
    done = lanternway("go-on", *keys("kappa"), "--accept-loss")
    print("go-on exits with", done.returncode, (done.stdout + done.stderr)[:110])
    if done.returncode and "unrecognized subcommand" not in done.stderr:
        broken("the order was not taken")


operators.found()
operators.documents(2)
processes.stop("zeta")
operators.add("kappa", 9300)
first = network.open_round() + 4
operators.hand_over("zeta", "kappa", first, install_at=[*FOUNDERS[:8], "kappa"])
operators.start("kappa")
time.sleep(3)
if not options.control:
    order()
wait("the last old document", lambda: operators.newest() >= first - 1)
until(network.cut(first) - 1.5)
for name in FOUNDERS[5:8]:
    processes.stop(name)
until(network.cut(first) + 1)
if options.control:
    order()
until(network.top(first + 4))
newest, health = operators.newest(), network.get("kappa", "/health")[1][:300]
network.say(f"the hand-over starts at {first}; the newest document is {newest}; kappa: {health}")
if newest < first:
    order()
    print("after a second order, publication resumes:", bool(poll(lambda: operators.newest() >= first, 24)))
    verdict(["the newcomer forgot its operator's go-on, and five periods got no document"])
verdict([])
