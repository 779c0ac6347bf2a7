"""Usage: uptime_draft_stays.py PATH/TO/lanternway [--control]
Kills an authority while it writes data/uptime, and restarts it. --control kills it while it writes a document.
Exit 1 if the half-written file is still there three documents later, 0 if not, 2 if the set-up failed."""

from runbook_rig import *

found(period=3)
documents(2)
d = P("alpha/data/documents" if CONTROL else "alpha/data")
drafts = lambda: [f for f in os.listdir(d) if f.startswith(".") and f != ".lanternway-draft"]
end = time.time() + 90
while time.time() < end:
    if drafts():
        PROCS["alpha"].send_signal(19)
        time.sleep(0.02)
        if left := drafts():
            break
        PROCS["alpha"].send_signal(18)
else:
    broken("no write was caught")
stop("alpha", 9)
authority("alpha")
documents(3)
verdict([f"{f} outlives the restart" for f in drafts() if f in left])
