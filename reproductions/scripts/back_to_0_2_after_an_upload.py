"""Authorities of 0.2 upgrade, acknowledge one upload, and return to 0.2 before the merge version moves."""

import os
import re
import shutil
import time

from rig.network import Network
from rig.operators import FOUNDERS, Operators, agent
from rig.processes import Processes
from rig.script import arguments, begin, broken, until, verdict, wait

parser = arguments(__doc__, control="the upload comes just before the upgrade instead")
parser.add_argument("old", type=os.path.abspath, help="the path of release 0.2's lanternway")
options = begin(parser)
processes, network = Processes(options.old), Network(period_s=12)
operators = Operators(processes, network)


def restart_all(program: str) -> None:
    processes.program = program
    for name in FOUNDERS:
        processes.stop(name)
        operators.start(name)
    # The relay's agent and the operators' commands stay those of 0.2.
    processes.program = options.old


def upload() -> None:
    processes.run(*agent("relay", 7000), "--nickname", "relay", "--once", "--json")


operators.found()
before = operators.documents(2).period
if options.control:
    upload()
restart_all(options.program)
wait("catching up", lambda: all(network.serves(name, "/health") for name in FOUNDERS), 20)
if not options.control:
    upload()
if operators.newest() != before:
    broken("the new release made a document")
restart_all(options.old)
until(network.top(before + 3))
ended = [name for name in FOUNDERS if processes.has_exited(name)]
newest = max(map(network.newest, FOUNDERS))
network.say(f"{len(ended)} authorities have exited, and the newest document is of period {newest}")
print(*re.findall(r".*(?:error:|ERROR|refused a).*", processes.log("alpha"))[:3], sep="\n")
faults = []
if ended:
    faults.append(f"release 0.2 doesn't start at {', '.join(ended)}")
    # The runbook's cure for a bad data folder.
    for name in ended:
        shutil.rmtree(f"{name}/data")
        operators.start(name)
    time.sleep(1)
    print("with new data folders, the next document has height", *operators.documents(2).values("height"))
code, said = operators.look("audit", "receipt", "relay")
if code:
    faults.append(said)
verdict(faults)
