"""An agent whose clock is five minutes fast must notice its retirement, also after periods were voided.

Needs libfaketime.
"""

import os
import re

from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, Operators, agent
from rig.processes import Processes, clock_ahead
from rig.script import arguments, begin, until, verdict, wait

options = begin(arguments(__doc__, control="the authorities restart on right clocks, and nothing is voided"))
processes, network = Processes(options.program), Network(period_s=3)
operators = Operators(processes, network)

operators.found()
processes.start("fast", *agent("fast", 9601), env=clock_ahead(300))
relay = wait("receipt", lambda: re.search(r"Relay (\S+) is listed", processes.log("fast")))[1]
operators.documents(4)

processes.stop(*FOUNDERS)
first = network.now() + 11
operators.start(*FOUNDERS, env=None if options.control else clock_ahead(36))
until(network.top(first - 5))
last = operators.newest() + 2
processes.stop(*FOUNDERS)
if not options.control:
    processes.run("network", "void", "--first", first, "--last", last, "--out", "new.toml", "network.toml")
    os.replace("new.toml", "network.toml")
operators.start(*FOUNDERS)
until(network.top(last + 1))
operators.documents(10)

processes.run("relay", *NETWORK, "--dir", "owner", "--identity-key", "fast/identity.key", "--retire", relay)
operators.documents(8)
verdict([] if processes.has_exited("fast") else ["the agent runs on with a retired key"])
