"""Usage: leave_after_a_failed_return.py PATH/TO/lanternway [--control]

A relay leaves. Its agent runs again while four authorities are down, and gets no receipt. Once all are back,
`--leave` is refused though the relay is listed as leaving. The control leaves out the agent's second start.
"""

from core_rig import *

RELAY = ["relay", "--network", "network.toml", "--dir", "relay"]
found(period=4)
agent("relay", 9601)
documents("a8", 2)
stop("relay")
run(*RELAY, "--leave")
documents("a8", 2)
stop(*NAMES[:4])
if not CONTROL:
    run(*RELAY, "--listen", "127.0.0.1:9601", "--once", "--timeout", "3s", must=False)
time.sleep(11)  # Every attempt has ended by then.
for name in NAMES[:4]:
    authority(name)
documents("a8", 3)
again = run(*RELAY, "--leave", "--timeout", "6s", must=False)
verdict([f"--leave is refused: {again.stderr.strip()[-200:]}"] * (again.returncode != 0))
