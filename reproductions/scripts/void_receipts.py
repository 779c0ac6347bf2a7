"""Receipts that are given between two documents that are later voided must be kept, a retirement among them.

A refused upload is no fault. Needs libfaketime.
"""

import json
import os
import re
import signal
import time
from dataclasses import dataclass

from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, WITNESS, Operators, agent
from rig.processes import Processes, clock_ahead
from rig.product import lanternway, succeed
from rig.script import arguments, begin, verdict, wait
from rig.waiting import poll, until

parser = arguments(__doc__, control="the same receipts are given just before the clocks go wrong")
parser.add_argument(
    "--late",
    action="store_true",
    help="clocks are 7 periods ahead and operators act after 8, so they void only what is still in the future",
)
options = begin(parser)
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network, spare_periods=8)


@dataclass(frozen=True)
class Receipts:
    # The ids of a relay that uploaded once and of one whose agent runs on, if they got receipts.
    once: str | None
    running: str | None
    is_retired: bool


def listed_id(name: str) -> str | None:
    found = re.search(r"Relay (\S+) is listed", processes.log(name))
    return found[1] if found else None


def get_receipts(stolen: str) -> Receipts:
    once = lanternway(*agent("once", 20000), "--once", "--json", "--timeout", "10s")
    processes.start("running", *agent("running", 9602))
    running = poll(lambda: listed_id("running"), 5)
    retirement = ["--identity-key", "stolen/identity.key", "--retire", stolen]
    retired = lanternway("relay", *NETWORK, "--dir", "owner", *retirement)
    network.say(once.stdout.strip(), retired.stdout.strip())
    return Receipts(
        None if once.returncode else json.loads(once.stdout)["id"], running, retired.returncode == 0
    )


operators.found()
processes.start("stolen", *agent("stolen", 9601), "--nickname", "stolen")
stolen = wait("receipt", lambda: listed_id("stolen"))
operators.documents(2)
processes.stop("stolen", how=signal.SIGKILL)
if options.control:
    receipts = get_receipts(stolen)

last_true, six = operators.newest(), FOUNDERS[:6]
processes.stop(*six)
operators.start(*six, env=os.environ | clock_ahead(28 if options.late else 1200))
first = wait("future document", lambda: period if (period := operators.newest()) > last_true + 4 else None)
if options.late:
    wait("later", lambda: network.open_round() > first)
    operators.documents()
if not options.control:
    receipts = get_receipts(stolen)
operators.documents(2)
processes.stop(*six)
operators.start(*six)
time.sleep(2)
network.say(network.health(WITNESS))

last = max(
    answer["used_through"] or 0 for answer in json.loads(operators.look("status", "--json")[1])["answers"]
)
if options.late:
    first = network.now() + 1
network.say("void", first, last)
succeed("network", "void", "--first", first, "--last", last, "--out", "new.toml", "network.toml")
os.replace("new.toml", "network.toml")
processes.stop(*FOUNDERS)
operators.start(*FOUNDERS)
if options.late:
    until(network.top(first + 3) + 1)
    network.say("/health", network.health(WITNESS), "/v1/document", network.get(WITNESS, "/v1/document")[0])
wait(
    "true document",
    lambda: operators.newest() > last if options.late else last_true < operators.newest() < first,
)

document, faults = operators.documents(3), []
for folder in ["once", "owner"] if receipts.once else ["owner"]:
    network.say("audit receipt", folder, operators.look("audit", "receipt", folder))
if receipts.once and receipts.once not in document.values("relay"):
    faults.append(f"a relay with a receipt is not listed in period {document.period}")
if receipts.running and receipts.running not in document.values("relay"):
    said = processes.log("running").splitlines()[-1]
    faults.append(f"a running agent with a receipt is not listed and doesn't upload again; it says: {said}")
thief = [*agent("stolen", 9601), "--nickname", "thief"]
theft = lanternway(*thief, "--once", "--timeout", "8s")
network.say("thief:", theft.returncode, (theft.stdout + theft.stderr).strip()[-200:])
if receipts.is_retired and theft.returncode == 0:
    processes.start("stolen", *thief)
    is_listed = stolen in operators.documents(3).values("relay")
    faults.append(f"the key that was 'retired for good' gets a new receipt; it is listed: {is_listed}")
network.say([operators.look("audit", "chain"), operators.look("audit", "merge")])
uploads = [lanternway(*agent(f"x{name}", 0), "--once", "--authority", name) for name in FOUNDERS]
network.say("new uploads:", [upload.stdout.split(": ")[-1].strip() for upload in uploads])
verdict(faults)
