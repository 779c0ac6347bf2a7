"""usage: copied_host.py PATH/TO/lanternway [--control]
A standby has a current copy of a0's key folder and data folder, and is started while a0 still runs; the address is pointed at it.
The one that started last should take the seat, and the older stop. Control: only the key folder is copied.
Exits 1 while the older goes on, 0 if it stops, 2 if the set-up failed."""

from hosts_rig import *

address = found_behind_address(period=12)
documents("a1", 2)
time.sleep(0.5)
PROCS["a0"].send_signal(signal.SIGSTOP)  # So that the copy is of one moment.
standby("b0", "a0", 9600, data=not CONTROL)
PROCS["a0"].send_signal(signal.SIGCONT)
address.target = 9601
authority("b0")
for _ in range(4):
    text = documents("a1", 1)
    say(
        "old:",
        health("a0"),
        "| new:",
        health("b0"),
        "| voters",
        field(text, "voters"),
        "| signatures",
        text.count("\nsignature "),
    )
print(*proofs()[:3], sep="\n")
verdict(
    []
    if "another host" in health("a0")[1] and health("b0")[0] == 200
    else ["the newer host has not taken the seat, and the older has not stopped"]
)
