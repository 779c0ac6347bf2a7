"""Six authorities give receipts for a new relay, a farewell and a retirement, and three of them forget it.

Those three go back to snapshots, which is what one snapshot beside two liars looks like to all others. The
other three holders are down meanwhile. Once they are back, all three uploads must be listed.
"""

import json
import os
import re
import shutil
import signal

from rig.disks import Snapshot
from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, WITNESS, Operators, agent
from rig.processes import Processes
from rig.product import release, succeed
from rig.script import arguments, begin, broken, verdict, wait

parser = arguments(__doc__)
parser.add_argument("--away", type=int, default=14, help="for how many documents the holders are down")
parser.add_argument("--older", type=os.path.abspath, help="the program that two of the others run")
parser.add_argument(
    "--upgrade", type=os.path.abspath, help="the program that four run until the holders are due"
)
parser.add_argument(
    "--upgrade-all", type=os.path.abspath, help="the program that all run, until they upgrade one at a time"
)
parser.add_argument("--wipe", action="store_true", help="four lose their disks just before the holders return")
options = begin(parser)
processes, network = Processes(), Network(period_s=6)
operators = Operators(processes, network, spare_periods=8)
forgetters, holders, others = FOUNDERS[:3], FOUNDERS[3:6], FOUNDERS[6:]
four = [forgetters[-1], *others]
programs = dict.fromkeys(four, options.upgrade) if options.upgrade else dict.fromkeys(others[:2], options.older)
if options.upgrade_all:
    programs = dict.fromkeys(FOUNDERS, options.upgrade_all)


def start(*names: str) -> None:
    for name in names:
        with release(programs.get(name) or options.program):
            operators.start(name)


def listed_relay(name: str, port: int) -> str:
    processes.start(name, *agent(name, port))
    return wait("receipt", lambda: re.search(r"Relay (\S+) is listed", processes.log(name)))[1]


def unlisted() -> list[str]:
    document = operators.documents()
    annex = network.get(WITNESS, f"/v1/annex/{document.period}")[1]
    shown = {
        "new relay": newcomer in document.values("relay"),
        "farewell": "leaving" in annex,
        "retirement": "retired" in annex,
    }
    network.say(shown)
    return [upload for upload, is_shown in shown.items() if not is_shown]


operators.assemble()
# A new network has its founders' newest merge version, so an older program can't join it.
with release(options.older or options.upgrade or options.upgrade_all or options.program):
    operators.start(*FOUNDERS)
if options.older or options.upgrade:
    operators.documents()
    upgraded = [name for name in FOUNDERS if name not in programs]
    processes.stop(*upgraded)
    start(*upgraded)
listed_relay("leaver", 9601)
stolen = listed_relay("stolen", 9602)
operators.documents(3)
processes.stop("leaver", "stolen", *others, how=signal.SIGKILL)
snapshots = []
for forgetter in forgetters:
    processes.send(forgetter, signal.SIGSTOP)
    snapshots.append(Snapshot(forgetter))
    processes.send(forgetter, signal.SIGCONT)

origin = ["--authority", holders[0]]
newcomer = json.loads(succeed(*agent("once", 9603), "--once", "--json", *origin))["id"]
succeed(*agent("leaver", 9601), "--leave", *origin)
succeed("relay", *NETWORK, "--dir", "stolen", "--retire", stolen, *origin)

processes.stop(*forgetters, *holders, how=signal.SIGKILL)
for snapshot in snapshots:
    snapshot.boot()
start(*forgetters, *others)
operators.documents(options.away - 1)
if len(unlisted()) < 3:
    broken("an upload was not forgotten")
if options.upgrade or options.wipe:
    programs.clear()
    processes.stop(*four)
    for name in four if options.wipe else []:
        shutil.rmtree(f"{name}/data")
    start(*four)
if options.upgrade_all:
    programs.clear()
    for name in forgetters + others:
        processes.stop(name)
        start(name)
        operators.documents()
    if len(unlisted()) < 3:
        broken("an upload was listed without its holders")
start(*holders)
operators.documents(2)
verdict([f"the {upload} has a receipt, and is not listed" for upload in unlisted()])
