"""An authority restarts on a disk whose syncs take 0.7 s, which strace simulates.

If it is among the last six and restarts in a round, every second of that comes off the deadline.
"""

import time

from rig.network import Network
from rig.operators import Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict, wait

# A third of what a round of 60 s has.
MOST_S = 5

options = begin(arguments(__doc__, control="syncs take no time"))
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network, spare_periods=10)
operators.found()
operators.documents(1)
processes.stop("delta")
delay = f"--inject=fsync,fdatasync:delay_exit={1 if options.control else 700}ms"
command = [options.program, "authority", "--config", "delta/authority.toml"]
began = time.monotonic()
processes.spawn("delta", ["strace", "-f", "--seccomp-bpf", "--trace=fsync,fdatasync", delay, *command])
wait("its status", lambda: network.serves("delta", "/v1/status"))
took_s = time.monotonic() - began
verdict([f"the restart took {took_s:.0f} s"] if took_s > MOST_S else [])
