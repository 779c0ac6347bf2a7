"""Usage: newcomer_keeps_go_on.py PATH/TO/lanternway [--control]

A dead authority's seat is handed over, and three more go down once that is released, so the newcomer will have five peers.
Its operator runs `go-on --accept-loss` when the newcomer has started, which holds "until the authority next stops".
With --control the same order is given just after the cut at which it is seated. Exits with 1 if publication stops.
"""

from runbook_rig import *

found(period=8)
documents(2)
stop("zeta")
operator("kappa", 9300)
first = open_round() + 4
handover("h", "zeta", "kappa.toml", first, install_at=NAMES[:8] + ["kappa"])
authority("kappa")


def order():
    done = run("go-on", "--keys", "kappa/keys", "--accept-loss", must=False)
    print("go-on exits with", done.returncode, (done.stdout + done.stderr)[:110])
    if done.returncode and "unrecognized subcommand" not in done.stderr:
        broken("the order was not taken")


time.sleep(3)
if not CONTROL:
    order()
wait("the last old document", lambda: newest() >= first - 1)
until(cut(first) - 1.5)
for name in NAMES[5:8]:
    stop(name)
until(cut(first) + 1)
if CONTROL:
    order()
until(top(first + 4))
got = newest()
print(
    f"the hand-over starts at {first}; in period {first + 4} the newest document is {got}; kappa:",
    get("kappa", "/health")[1][:300],
)
faults = []
if got < first:
    order()
    print(
        "after a second order, publication resumes:", bool(wait("", lambda: newest() >= first, 24, must=False))
    )
    faults = ["the newcomer forgot its operator's go-on, and five periods got no document"]
verdict(faults)
