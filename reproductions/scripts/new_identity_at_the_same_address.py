"""Gamma loses its identity key, and its seat is handed over to new keys with the same name, URL and peer port.

Then it stops the old authority and destroys its keys. A new client with the first network file reaches only
gamma, and must get the list by gamma's introduction.
"""

import os
import shutil

from rig.network import Network
from rig.operators import FOUNDERS, Operators
from rig.processes import Processes
from rig.script import arguments, begin, broken, verdict, wait

options = begin(arguments(__doc__, control="sealing.key is carried over, as the manual asks"))
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network)
operators.found()
operators.documents(2)
if options.control:
    os.makedirs("gamma2/keys", 0o700)
    shutil.copy("gamma/keys/sealing.key", "gamma2/keys")
operators.add("gamma2", network.ports["gamma"], called="gamma")
operators.hand_over("gamma", "gamma2", network.open_round() + 3, install_at=[*FOUNDERS, "gamma2"])
wait("hand-over", lambda: operators.documents().lines("handover"))
processes.stop("gamma")
shutil.rmtree("gamma")
operators.start("gamma2")
wait("gamma's signature", lambda: str(FOUNDERS.index("gamma")) in operators.documents().values("signature"))
operators.documents(2)
print("gamma's /health:", network.get("gamma2", "/health"))
for name in FOUNDERS:
    processes.stop(name)
if not network.serves("gamma2", "/v1/document"):
    broken("gamma doesn't serve the list")
code, text = operators.look("fetch", "--state", "client")
print(text)
verdict(
    ["a server of the first network file answers with the list, and a new client gets none"] if code else []
)
